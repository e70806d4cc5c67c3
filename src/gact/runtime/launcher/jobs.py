"""What a fork server's children run. Each job imports its own code, in the server."""

import signal
from functools import partial
from pathlib import Path

from msgspec import Struct, json

from gact.advisors.hosting.live.launch import AdvisorLaunch
from gact.runtime.launcher.fork_server import JobRunner, WaitForStart
from gact.runtime.launcher.process_locks import (
    ADVISOR_PROCESS,
    METRICS_PROCESS,
    get_node_name,
    hold_process_lock,
)
from gact.runtime.live.launch import NodeLaunch
from gact.spec.experiment import ExperimentSpec
from gact.transport.membership import ClusterDirectory, Endpoint


class NodeJob(Struct, frozen=True, tag=True):
    launch: NodeLaunch

    def prepare_runner(self) -> JobRunner:
        from gact.runtime.live.process import load_cluster, run_node

        cluster, _ = load_cluster(self.launch.cluster_directory)

        def run_job(wait_for_start: WaitForStart) -> None:
            with hold_process_lock(cluster.path, get_node_name(self.launch.node)):
                run_node(self.launch, wait_for_start)

        return run_job


class LoadJob(Struct, frozen=True, tag=True):
    spec: ExperimentSpec
    cluster_directory: str
    run_directory: str
    stop_us: int
    shard: tuple[int, int]  # its first session, and the one after its last

    def prepare_runner(self) -> JobRunner:
        from gact.load.process import run_load
        from gact.native.loader import load_declared_kernels

        load_declared_kernels()  # a compilation after time zero would count as latency
        run = partial(run_load, self.spec, Path(self.cluster_directory), Path(self.run_directory))
        return lambda wait_for_start: run(wait_for_start, self.stop_us, range(*self.shard))


class AdvisorJob(Struct, frozen=True, tag=True):
    launch: AdvisorLaunch

    def prepare_runner(self) -> JobRunner:
        return self._run_job

    def _run_job(self, wait_for_start: WaitForStart) -> None:
        from gact.advisors.hosting.live.host import serve_advisor

        with hold_process_lock(Path(self.launch.cluster_directory), ADVISOR_PROCESS):
            serve_advisor(self.launch, wait_for_start)


class MetricsJob(Struct, frozen=True, tag=True):
    cluster_directory: str
    nodes: tuple[int, ...]
    endpoint: Endpoint

    def prepare_runner(self) -> JobRunner:
        return self._run_job

    def _run_job(self, wait_for_start: WaitForStart) -> None:
        from gact.runtime.launcher.metrics import start_metrics_server

        cluster = ClusterDirectory(self.cluster_directory)
        with hold_process_lock(cluster.path, METRICS_PROCESS):
            start_metrics_server(cluster, self.nodes, self.endpoint)
            wait_for_start()
            signal.pause()


ProcessJob = NodeJob | LoadJob | AdvisorJob | MetricsJob
_DECODER = json.Decoder(ProcessJob)


def encode_job(job: ProcessJob) -> bytes:
    """A specification may have integers of more than 64 bits, which MessagePack cannot hold."""
    return json.encode(job)


def prepare_job(encoded_job: bytes) -> JobRunner:
    runner: JobRunner = _DECODER.decode(encoded_job).prepare_runner()
    return runner
