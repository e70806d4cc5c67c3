"""Real keys: Ed25519 signatures, BLS12-381 aggregate signatures and X25519 key agreement."""

from collections.abc import Iterable, Sequence

from msgspec import Struct
from nacl.exceptions import CryptoError
from nacl.public import Box, PrivateKey, PublicKey
from nacl.signing import SigningKey, VerifyKey

from gact.crypto.bls import AggregateVerifier, ShareSigner, aggregate_shares
from gact.crypto.hashing import hash_fields
from gact.crypto.scheme import ContentHash

SECRET_BYTES = 32


class PublicKeys(Struct, frozen=True):
    signing_key: bytes  # Ed25519
    exchange_key: bytes  # X25519
    share_key: bytes  # BLS12-381
    possession_proof: bytes  # of `share_key`


class PrivateKeys:
    """The `Signer` of one member. Its three keys are derived from one secret."""

    def __init__(self, secret: bytes) -> None:
        if len(secret) != SECRET_BYTES:
            raise ValueError(f"the secret has {len(secret)} bytes; expected {SECRET_BYTES}")
        self._signing_key = SigningKey(hash_fields("signing-key", secret))
        self._exchange_key = PrivateKey(hash_fields("exchange-key", secret))
        self._share_signer = ShareSigner(hash_fields("share-key", secret))

    def sign(self, message: bytes, /) -> bytes:
        return self._signing_key.sign(message).signature

    def sign_share(self, message: bytes, /) -> bytes:
        return self._share_signer.sign(message)

    def derive_shared_key(self, peer: PublicKeys) -> bytes:
        """Return the 32 bytes that only this member and `peer` can compute."""
        return Box(self._exchange_key, PublicKey(peer.exchange_key)).shared_key()

    def derive_public_keys(self) -> PublicKeys:
        return PublicKeys(
            signing_key=bytes(self._signing_key.verify_key),
            exchange_key=bytes(self._exchange_key.public_key),
            share_key=self._share_signer.derive_public_key(),
            possession_proof=self._share_signer.prove_possession(),
        )


class PublicKeyScheme:
    """The `SignatureScheme` of a live cluster. The first `node_count` members are nodes."""

    content_hash: ContentHash = "blake3"

    def __init__(self, public_keys: Sequence[PublicKeys], node_count: int) -> None:
        self._verify_keys = [VerifyKey(keys.signing_key) for keys in public_keys]
        self._aggregate_verifier = AggregateVerifier(
            [keys.share_key for keys in public_keys[:node_count]]
        )

    def verify(self, address: int, message: bytes, signature: bytes, /) -> bool:
        if not 0 <= address < len(self._verify_keys):
            return False
        try:
            self._verify_keys[address].verify(message, signature)
        except CryptoError:
            return False
        return True

    def get_signing_key(self, address: int) -> bytes | None:
        return bytes(self._verify_keys[address]) if 0 <= address < len(self._verify_keys) else None

    def aggregate(self, shares: Iterable[bytes], /) -> bytes:
        return aggregate_shares(shares)

    def verify_aggregate(self, groups: Sequence[tuple[bytes, bytes]], signature: bytes, /) -> bool:
        return self._aggregate_verifier.verify(groups, signature)
