"""Runs one scenario on this machine."""

import json
import os
import socket
import sys
from pathlib import Path
from unittest.mock import patch

import tomli_w

from tests.audit import advisor
from tests.audit.cli import read_rows, read_specification, run_gact
from tests.audit.deployment import Deployment, list_addresses
from tests.audit.evaluation import evaluate_clients, evaluate_nodes, get_f, list_byzantine_nodes
from tests.audit.faults import check_recoveries
from tests.audit.history import load_history
from tests.audit.history_checks import check_disk_copies
from tests.audit.procedures import Operator, get_previous_directory
from tests.audit.recording import record_clients
from tests.audit.results import CheckResult

STREAK_ROUND_COUNT = 6  # short enough for many mode switches between faults


def run_scenario(scenario, output_directory, seed, previous_python=None):
    """Return the results by check name, and figures that describe the run.

    An upgrade scenario starts with the installation of the interpreter `previous_python`.
    """
    output_directory.mkdir(parents=True)
    spec_path = output_directory / "experiment.toml"
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        patch.dict(os.environ, {advisor.SECRET_VARIABLE: "1"}),
    ):
        tables = build_tables(scenario, output_directory, seed, server.getsockname()[1])
        spec_path.write_text(tomli_w.dumps(tables))
        if scenario.faults:
            python = previous_python if scenario.is_upgrade else sys.executable
            deployment = Deployment(output_directory / "cluster", scenario.host_count, python)
            directory = deployment.directory
            results, figures = _audit_standing_cluster(scenario, spec_path, deployment, seed)
        else:
            directory = output_directory / "run"
            results, figures = _audit_experiment(spec_path, directory)
    if scenario.advisor == "audit":
        probes = _read_advisor_log(directory, "accesses")
        results["sandbox"] = check_sandbox(probes[1:] if scenario.is_upgrade else probes)
    return results, figures


def build_tables(scenario, output_directory, seed, probe_port):
    tables = {
        "seed": seed,
        "cluster": {"node_count": scenario.node_count},
        "load": {"rate_per_s": scenario.rate_per_s},
        "guard": {"success_streak_round_count": STREAK_ROUND_COUNT},
        "advisor": {"kind": scenario.advisor},
    }
    if scenario.advisor == "audit":
        probe = {"output_directory": str(output_directory.resolve()), "runner_pid": os.getpid()}
        probe["runner_port"] = probe_port
        options = {"probe": probe, "has_padding": scenario.has_padded_hints}
        argv = [sys.executable, str(Path(advisor.__file__).resolve()), json.dumps(options)]
        tables["advisor"] = {"kind": "command", "argv": argv}
        if not scenario.is_upgrade:  # 0.1.0 lacks the key
            tables["advisor"]["max_log_bytes"] = 1 << 30
        tables["guard"]["forbid"] = advisor.FORBID_RULES
    if scenario.host_count > 1:
        tables["live"] = {
            "hosts": list_addresses(scenario.host_count),
            "base_port": scenario.base_port,
        }
    for key, value in scenario.tables.items():
        tables[key] = tables[key] | value if key in tables else value
    return tables


def _read_sent_hints(directory, spec):
    return _read_advisor_log(directory, "hint") if spec["advisor"]["kind"] == "command" else None


def _read_previous_rows(deployment):
    copies = list(map(get_previous_directory, deployment.host_directories.values()))
    python = deployment.first_python
    return {
        command: [row for copy in copies for row in read_rows(command, copy, python)]
        for command in ("log", "trace")
    }


def _read_advisor_log(directory, key):
    """Return the log entries of advisor.py that have `key`."""
    (path,) = directory.glob("**/advisor/stderr.log")
    return [entry for entry in map(json.loads, path.read_text().splitlines()) if key in entry]


def check_sandbox(probes):
    """`probes` has one log entry for each start of advisor.py."""
    accesses = [access for probe in probes for access in probe["accesses"].items()]
    violations = [f"the advisor could {name}" for name, has_succeeded in accesses if has_succeeded]
    return CheckResult(len(accesses), violations)


def _audit_standing_cluster(scenario, spec_path, deployment, seed):
    directory, record_directory = deployment.directory, spec_path.with_name("record")
    load = scenario.rate_per_s, scenario.read_fraction, scenario.value_bytes
    try:
        deployment.create_cluster(spec_path)
        spec = read_specification(directory)
        with record_clients(
            deployment,
            record_directory,
            *load,
            scenario.client_kill_interval_s,
        ) as clients:
            byzantine_nodes = list_byzantine_nodes(spec)
            injector = Operator(deployment, clients, byzantine_nodes, f"{seed} {scenario.name}")
            for fault in scenario.faults:
                if not injector.inject_fault(fault, scenario.fault_delay_s):
                    break
    finally:
        deployment.run_on_all_hosts("down")
    for process in injector.foreground_processes:
        process.wait()
    history = load_history(record_directory)
    directories = deployment.host_directories.values()
    spec = read_specification(next(iter(directories)))  # an upgrade adds keys
    sent_hints = _read_sent_hints(directory, spec)
    previous_rows = _read_previous_rows(deployment) if scenario.is_upgrade else None
    results, figures = evaluate_nodes(directories, spec, sent_hints, previous_rows)
    client_results, client_figures = evaluate_clients(
        history, spec, figures["committed_count"], injector.max_outage_s
    )
    results["recovery"] = check_recoveries(injector.recoveries)
    copy_count = 2 * get_f(spec) + 1 - len(list_byzantine_nodes(spec))  # on correct nodes
    results["disk copies"] = check_disk_copies(history, injector.disk_scans, copy_count)
    figures["max_recovery_s"] = round(max(all_s for *_, all_s in injector.recoveries), 1)
    return client_results | results, client_figures | figures


def _audit_experiment(spec_path, directory):
    run_gact("run", spec_path, "--output", directory, "--no-control", allowed_statuses=(0, 1))
    spec = json.loads((directory / "advised" / "manifest.json").read_text())["spec"]
    results, figures = evaluate_nodes([directory], spec, _read_sent_hints(directory, spec))
    results["replay"] = check_replay(directory)
    verdict = json.loads((directory / "verdict.json").read_text())
    results["verdict"] = check_verdict(verdict, figures)
    return results, figures


def check_replay(directory):
    """Replay fails while one byte of the trace is inverted, and passes once it is restored."""
    path = directory / "advised" / "trace" / "nodes.trace"
    data, violations = bytearray(path.read_bytes()), []
    for expected_status in (1, 0):
        data[len(data) // 2] ^= 0xFF
        path.write_bytes(data)
        result = run_gact("replay", directory, allowed_statuses=range(5))
        if result.returncode != expected_status:
            output = result.stdout + result.stderr
            violations.append(f"status {result.returncode}, expected {expected_status}: {output}")
    return CheckResult(2, violations)


def check_verdict(verdict, figures):
    """Every promise passed, and the verdict's counts equal those recomputed from the rows."""
    violations = [
        f"{name}: {promise}"
        for name, promise in verdict["promises"].items()
        if promise["status"] != "pass"
    ]
    violations += [
        f"{key} = {verdict['advised'][key]}; recomputed {figures[key]}"
        for key in ("committed_count", "applied_hint_count", "rejected_hint_count")
        if verdict["advised"][key] != figures[key]
    ]
    return CheckResult(len(verdict["promises"]), violations)
