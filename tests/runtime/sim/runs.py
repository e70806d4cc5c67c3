from gact.checks.run import check_run
from gact.evidence.manifest import read_manifest
from gact.runtime.sim.experiment import run_sim
from gact.spec.loading import build_experiment

LIGHT_LOAD = {"rate_per_s": 200, "session_count": 2, "key_count": 100, "client_count": 8}
FAULTS = [
    *(
        {"kind": kind, "nodes": "leader", "restart_disk": state}
        for kind in ("crash", "power_loss")
        for state in ("intact", "torn_tail", "old", "empty", "damaged")
    ),
    {"kind": "power_loss", "nodes": "all"},
    {"kind": "pause", "nodes": "0-1"},
    {"kind": "partition", "groups": ["0-1", "2-3"]},
    {"kind": "partition", "nodes": "0-1", "one_way": True},
    {"kind": "latency", "nodes": "all", "delay_ms": 700},
    {"kind": "packet_loss", "nodes": "all", "loss_fraction": 0.8},
    {"kind": "bandwidth", "nodes": "all", "bandwidth_mbit_per_s": 0.1},
    {"kind": "slow_disk", "nodes": "all", "delay_ms": 700},
    {"kind": "full_disk", "nodes": "0-1"},
    {"kind": "slow_cpu", "nodes": "all", "cpu_time_factor": 200},
]


def format_fault(fault):
    return "-".join(map(str, fault.values()))


def build_spec(**tables):
    return build_experiment({"duration_s": 20, "load": LIGHT_LOAD, **tables})


def compute_digest(spec, run_directory):
    run_sim(spec, run_directory)
    return read_manifest(run_directory).trace.digest


def run_and_check(run_directory, **tables):
    run_sim(build_spec(**tables), run_directory)
    return check_run(run_directory)
