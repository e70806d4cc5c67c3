"""What a worker process loads before it is forked, and how it executes one run.

A preload must not import Polars, which does not support `fork`.
"""

import gc
import traceback
from concurrent.futures import ThreadPoolExecutor
from importlib import import_module
from pathlib import Path

from msgspec.structs import replace

from gact.evidence.manifest import get_versions, read_manifest, write_manifest
from gact.native.loader import load_declared_kernels
from gact.runtime.workers.child import send_progress
from gact.spec.experiment import ExperimentSpec, Runtime

RUN_MODULES = ("gact.advisors.hosting.copies", "gact.verdict.summary")
TRIAL_MODULES = (*RUN_MODULES, "gact.experiment.trials", "gact.runtime.sim.trials")
_LIVE_KERNEL_USERS = ("gact.advisors.calls.scheduler", "gact.load.generator", "gact.node.step")
SIMULATION_FRACTION = 0.87  # of the time of a checked run, on average


def preload_code(module_names: tuple[str, ...], runtime: Runtime | None) -> None:
    """Import the modules, and load the kernels that `runtime` needs."""
    get_versions()
    for name in module_names:
        import_module(name)
    if runtime == "sim":
        import_module("gact.runtime.sim.experiment")
        from gact.runtime.sim.kernel.machine import load_entry_point

        # After an installation, the kernels compile in parallel. The thread ends before any fork.
        with ThreadPoolExecutor() as executor:
            executor.submit(load_entry_point)
            load_declared_kernels()
    elif runtime == "live":
        # Otherwise the run's processes would compile their kernels one after another.
        for name in _LIVE_KERNEL_USERS:
            import_module(name)
        load_declared_kernels()


def execute_checked_run(
    spec: ExperimentSpec,
    directory: Path,
    runtime: Runtime,
    ray_address: str | None = None,
    advisor_copy_root: Path | None = None,
    has_forks: bool = True,
) -> None:
    """The stored summary spares each verdict that shares this run from checking it again.

    `advisor_copy_root` is the advisor's copy on this host, if that is not the one in `spec`.
    """
    from gact.advisors.hosting.copies import relocate_copy
    from gact.experiment.runtimes import execute_run
    from gact.verdict.summary import load_summary

    def report_progress(fraction: float) -> None:
        send_progress(min(fraction, 1) * SIMULATION_FRACTION)

    local_spec = spec
    if advisor_copy_root is not None:
        local_spec = replace(spec, advisor=relocate_copy(spec.advisor, advisor_copy_root))
    execute_run(local_spec, directory, runtime, report_progress, ray_address, has_forks)
    if local_spec is not spec:
        write_manifest(directory, replace(read_manifest(directory), spec=spec))
    gc.collect()  # the simulation has reference cycles, and the checkers need its memory
    try:
        load_summary(directory)
    except Exception:  # the run is kept, and its verdict reports the error
        traceback.print_exc()
