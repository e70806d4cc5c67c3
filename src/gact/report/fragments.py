"""The encoded charts of one experiment, which a campaign's workers store ahead of its report."""

import base64
import gzip
from contextlib import suppress
from pathlib import Path

import msgspec

from gact.crypto.hashing import hash_bytes
from gact.errors import GactError
from gact.evidence.documents import SealedDocument, read_document, write_document
from gact.evidence.layout import (
    ADVISED_DIRECTORY,
    MANIFEST_FILE,
    MODES_FILE,
    TIMESERIES_FILE,
    VERDICT_FILE,
)
from gact.evidence.manifest import get_versions
from gact.report.charts import build_chart_data
from gact.spec.experiment import ExperimentSpec
from gact.verdict.experiment import read_verdict
from gact.verdict.results import Verdict

FRAGMENT_FILE = "charts.json"
_INPUT_FILES = (VERDICT_FILE, TIMESERIES_FILE, MODES_FILE, f"{ADVISED_DIRECTORY}/{MANIFEST_FILE}")


class ChartFragment(SealedDocument, kw_only=True):
    FIRST_SEALED_VERSION = 1

    key: list[str]
    payload: str


def compute_max_point_count(planned_experiment_count: int) -> int:
    """Bound the size of the page, whatever the number of experiments."""
    return min(max(160_000 // max(planned_experiment_count, 1), 60), 3600)


def encode_payload(content: bytes) -> str:
    """The browser decodes a payload only when it is displayed, so the page opens quickly."""
    return base64.b64encode(gzip.compress(content, compresslevel=6, mtime=0)).decode()


def store_chart_fragment(directory: Path, spec: ExperimentSpec, max_point_count: int) -> None:
    """A fragment only saves time, so a failure to store it is ignored."""
    with suppress(OSError, GactError):
        key = _compute_key(directory, max_point_count)
        payload = _encode_charts(directory, spec, read_verdict(directory), max_point_count)
        write_document(directory / FRAGMENT_FILE, ChartFragment(key=key, payload=payload))


def load_chart_payload(
    directory: Path, spec: ExperimentSpec, verdict: Verdict, max_point_count: int
) -> str:
    """Return the stored payload if it is that of these files and this code, or else build it."""
    with suppress(OSError, GactError):
        fragment = read_document(directory / FRAGMENT_FILE, ChartFragment)
        if fragment.key == _compute_key(directory, max_point_count):
            return fragment.payload
    return _encode_charts(directory, spec, verdict, max_point_count)


def _compute_key(directory: Path, max_point_count: int) -> list[str]:
    digests = (hash_bytes((directory / name).read_bytes()).hex() for name in _INPUT_FILES)
    return [get_versions().code_digest, str(max_point_count), *digests]


def _encode_charts(
    directory: Path, spec: ExperimentSpec, verdict: Verdict, max_point_count: int
) -> str:
    charts = build_chart_data(directory, spec, verdict, max_point_count)
    return encode_payload(msgspec.json.encode(charts))
