"""The pickled messages between a run and a model server, which are both gact's own processes.

A run sends a `Model` and receives a `ModelInfo` or a GactError. It then sends any number of
`Batch` messages, and receives a `BatchResult` or a `Failure` for each. While the server works, it
sends None once per HEARTBEAT_INTERVAL_S.
"""

from math import inf
from pathlib import Path
from typing import NamedTuple

from gact.advisors.context import AdvisorContext
from gact.advisors.hosting.batching.worker import Reply, Request
from gact.evidence.advisor_status import SandboxMechanism, State
from gact.spec.advisor import AdvisorSpec

HEARTBEAT_INTERVAL_S = 1.0


class Model(NamedTuple):
    spec: AdvisorSpec  # it runs a copy
    context: AdvisorContext  # a replica gets only its options
    run_directory: Path
    variables: dict[str, str]  # of `spec.environment`
    shared_core_count: int


class ModelInfo(NamedTuple):
    version: str | None
    mechanisms: tuple[SandboxMechanism, ...]
    memory_bytes: int  # of one replica, after its setup


class Batch(NamedTuple):
    requests: list[Request]
    node_count: int  # only calls of one cluster size share a batch
    padded_size: int | None = None  # None: the one call may share a batch with other runs' calls
    limit_s: float = inf  # of the own time, above which the batch is repeated; inf: it is not timed


class BatchResult(NamedTuple):
    replies: list[Reply]
    cpu_s: float  # its requests' share of the replica's time, with the padding
    own_s: float  # of the whole batch, without the wait for a replica; see `CallTimer`
    is_always_slow: bool = False  # a repetition of the batch exceeded `limit_s` too
    is_batch_dependent: bool = False  # a call to this model had another reply alone


class Failure(NamedTuple):
    state: State
    message: str
    log: bytes = b""  # the end of the replica's standard error
