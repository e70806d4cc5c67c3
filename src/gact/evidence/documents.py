"""Versioned JSON documents that are replaced atomically."""

from pathlib import Path
from typing import Any, ClassVar, TypeVar

import msgspec

from gact.crypto.hashing import hash_bytes
from gact.durable_files import write_durably
from gact.errors import EvidenceError, InputError, VersionError

_CHECKSUM_KEY = "checksum"


class Document(msgspec.Struct, kw_only=True):
    """A subclass declares its current version as the default of `format_version`."""

    format_version: int = 1

    @classmethod
    def upgrade_table(cls, table: dict[str, Any], version: int) -> None:
        """Convert `table`, the decoded JSON of the earlier format `version`, in place."""


class SealedDocument(Document, kw_only=True):
    """Stored with a checksum of its values, which detects damage and edits but not forgery."""

    FIRST_SEALED_VERSION: ClassVar[int] = 2


DocumentT = TypeVar("DocumentT", bound=Document)


def write_document(path: Path, document: Document, is_indented: bool = True) -> None:
    content = msgspec.json.encode(document)
    if isinstance(document, SealedDocument):
        table = msgspec.json.decode(content)
        content = msgspec.json.encode(table | {_CHECKSUM_KEY: hash_table(table)})
    write_durably(path, (msgspec.json.format(content) if is_indented else content) + b"\n")


def read_document(path: Path, document_type: type[DocumentT]) -> DocumentT:
    """Read the current format or an earlier one. Raise EvidenceError if its checksum is wrong."""
    current_version = msgspec.structs.fields(document_type)[0].default
    try:
        table = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
        version = msgspec.convert(table, Document).format_version
        # The checksum comes first, so that a damaged version is not taken for a later one.
        if issubclass(document_type, SealedDocument):
            checksum = table.pop(_CHECKSUM_KEY, None)
            is_sealed = document_type.FIRST_SEALED_VERSION <= version <= current_version
            if (is_sealed or checksum is not None) and checksum != hash_table(table):
                raise EvidenceError(f"{path}: its content does not match its checksum")
        if not 1 <= version <= current_version:
            raise VersionError(
                f"{path}: format_version is {version}, expected 1 to {current_version}"
            )
        if version < current_version:
            _upgrade_table(table, version, document_type)
            table["format_version"] = current_version
        return msgspec.convert(table, document_type, str_keys=True)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}; expected a finished run") from error
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from error


def hash_table(table: object) -> str:
    """Return a digest of decoded JSON that depends on neither whitespace nor key order."""
    return hash_bytes(msgspec.json.encode(table, order="sorted")).hex()


def _upgrade_table(table: dict[str, Any], version: int, document_type: type[Document]) -> None:
    try:
        document_type.upgrade_table(table, version)
    except (LookupError, TypeError, AttributeError) as error:
        raise msgspec.ValidationError(f"invalid for format_version {version}: {error!r}") from error
