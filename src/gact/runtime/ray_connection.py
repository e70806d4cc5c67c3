"""Connects to a Ray cluster, with token authentication turned on."""

import logging
import os
import signal
from importlib.util import find_spec

from gact.errors import InputError, RunError
from gact.spec.plugins.consent import CONSENT_VARIABLE


def connect_to_ray(address: str) -> None:
    """`address` is HOST:PORT, or "auto" for the cluster that this host has joined.

    Call this before importing `ray`, which reads its authentication mode once.
    """
    # For the first two, Ray would start a new cluster. The third is its client protocol.
    if address in ("", "local") or "://" in address:
        raise InputError(f'--ray {address!r}: expected HOST:PORT of a running cluster, or "auto"')
    if find_spec("ray") is None:
        raise InputError(f'--ray {address}: Ray is not installed; run pip install ".[ray]"')
    os.environ["RAY_AUTH_MODE"] = "token"
    import ray

    if ray.is_initialized():
        return
    consent = os.environ.get(CONSENT_VARIABLE)
    runtime_env = {"env_vars": {CONSENT_VARIABLE: consent}} if consent else None
    handler = signal.getsignal(signal.SIGTERM)
    try:
        ray.init(address, log_to_driver=False, logging_level=logging.ERROR, runtime_env=runtime_env)
    except (ray.exceptions.RayError, OSError, ValueError, RuntimeError) as error:
        raise RunError(
            f"--ray {address}: {error}\nExpected a cluster that was started with "
            "RAY_AUTH_MODE=token, and its token on this host; see docs/guide/ray.md"
        ) from error
    if signal.getsignal(signal.SIGTERM) is not handler:  # Ray's handler skips our clean-up
        signal.signal(signal.SIGTERM, handler)
