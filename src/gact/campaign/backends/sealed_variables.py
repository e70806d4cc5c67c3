"""Encrypts environment variables for one agent, because Ray sends and spills its data as it is."""

import json
from collections.abc import Mapping

from nacl.public import PrivateKey, PublicKey, SealedBox


def seal_variables(variables: Mapping[str, str], public_key: bytes) -> bytes:
    return SealedBox(PublicKey(public_key)).encrypt(json.dumps(variables).encode())


def unseal_variables(ciphertext: bytes, private_key: PrivateKey) -> dict[str, str]:
    return dict(json.loads(SealedBox(private_key).decrypt(ciphertext)))
