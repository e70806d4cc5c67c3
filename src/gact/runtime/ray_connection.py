"""Connects to a Ray cluster, with token authentication turned on."""

import logging
import os
import signal
from importlib.util import find_spec
from typing import Any

from gact.errors import InputError, RunError
from gact.runtime.ray_head import HeadMonitor, is_head_lost

_ATTEMPT_COUNT_VARIABLE = "RAY_gcs_server_port_wait_time_s"  # by default 20 attempts, of 40 s each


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
    # Ray then ends this process with exit status 1. `HeadMonitor` reports the loss earlier.
    os.environ.setdefault("RAY_gcs_rpc_server_reconnect_timeout_s", "600")
    import ray

    if ray.is_initialized():
        if not is_head_lost():
            return
        ray.shutdown()
    handler = signal.getsignal(signal.SIGTERM)
    has_attempt_count = _ATTEMPT_COUNT_VARIABLE in os.environ
    os.environ.setdefault(_ATTEMPT_COUNT_VARIABLE, "1")
    try:
        ray.init(
            address,
            log_to_driver=False,
            logging_level=logging.ERROR,
            job_config=_create_job_config(),
        )
    except (ray.exceptions.RayError, OSError, ValueError, RuntimeError) as error:
        raise RunError(
            f"--ray {address}: {error}\nExpected a running cluster, started with "
            "RAY_AUTH_MODE=token, and its token on this host; see docs/guide/ray.md"
        ) from error
    finally:
        if not has_attempt_count:
            del os.environ[_ATTEMPT_COUNT_VARIABLE]
    if signal.getsignal(signal.SIGTERM) is not handler:  # Ray's handler skips our clean-up
        signal.signal(signal.SIGTERM, handler)
    HeadMonitor(ray.get_runtime_context().gcs_address)


def _create_job_config() -> Any:
    """Keep the runner's working directory and script directory off the agents' `sys.path`.

    Ray puts both first, where a user's `statistics.py` shadows the library's. It has no option
    against that, and adds them just before it serializes the configuration.
    """
    from ray.job_config import JobConfig

    class IsolatedJobConfig(JobConfig):
        def _serialize(self) -> Any:
            self._py_driver_sys_path.clear()
            return super()._serialize()

    return IsolatedJobConfig()
