"""Stores results, campaigns and standing clusters with a release, and opens them with this code.

    python -m benchmarks.stored_compatibility store RELEASE/.venv CORPUS --count 40
    python -m benchmarks.stored_compatibility open CORPUS

The settings are drawn across all keys of the release. A case that the release itself cannot run is
left out. Each case is an archive, which is unpacked beside itself because it may name that path.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import tomli_w

from tests.compatibility.opening import ROW_COMMANDS, STORED_KEY, STORED_VALUE, open_case

GENERATOR = Path(__file__).with_name("random_specifications.py")
TIMEOUT_S = 90
LIVE_PERIOD, CAMPAIGN_PERIOD = 5, 4  # one in so many tables is also run in this way


def run_release(environment: Path, case: Path, *arguments: str, allowed_statuses=(0,)):
    # SIGTERM, unlike the SIGKILL of a subprocess timeout, lets the command stop its processes.
    command = ["timeout", str(TIMEOUT_S), environment / "bin/gact", *arguments]
    result = subprocess.run(command, cwd=case, capture_output=True, text=True)
    if result.returncode not in allowed_statuses:
        raise subprocess.CalledProcessError(result.returncode, arguments, stderr=result.stderr)
    return result


def read_rows(run, name: str) -> dict:
    outputs = {command: run(command, name, "--format=jsonl").stdout for command in ROW_COMMANDS}
    return {command: list(map(json.loads, text.splitlines())) for command, text in outputs.items()}


def store_result(run, runtime: str) -> dict:
    run("run", "spec.toml", "-o", "result", "--runtime", runtime, allowed_statuses=(0, 1))
    check_status = run("check", "result", allowed_statuses=(0, 1)).returncode
    return {"kind": "result", "check_status": check_status, **read_rows(run, "result")}


def store_campaign(run) -> dict:
    run("campaign", "campaign.toml", "-o", "campaign", "--workers=1", allowed_statuses=(0, 1))
    return {"kind": "campaign"}


def store_cluster(run) -> dict:
    try:
        run("cluster", "up", "--directory=cluster", "--spec=spec.toml")
        run("client", "--directory=cluster", "put", STORED_KEY, STORED_VALUE)
        run("cluster", "down", "--directory=cluster")
        run("cluster", "up", "--directory=cluster")  # the release itself must be able to restart
        run("client", "--directory=cluster", "get", STORED_KEY)
    finally:
        run("cluster", "down", "--directory=cluster", allowed_statuses=(0, 2))
    return {"kind": "cluster", **read_rows(run, "cluster")}


def adapt_to_cluster(table: dict) -> dict:
    """Drop what a standing cluster refuses, and most faults, which would keep it from starting."""
    faults = [
        fault
        for fault in table.get("faults", [])
        if fault.get("kind", "crash") not in ("crash", "power_loss", "pause", "full_disk")
        and fault.get("nodes") != "leader"
    ]
    live = table.get("live", {})
    live = live if "base_port" in live else live | {"hosts": live.get("hosts", [])[:1]}
    return table | {"faults": faults[:1], "byzantine": table.get("byzantine", [])[:1], "live": live}


def store_case(environment: Path, inputs: Path, case: Path, table: dict, store) -> bool:
    shutil.copytree(inputs, case)
    run = partial(run_release, environment, case)
    (case / "spec.toml").write_text(tomli_w.dumps(table))
    campaign = {"experiments": [{"file": "spec.toml", "runtime": "sim"}]}
    (case / "campaign.toml").write_text(tomli_w.dumps(campaign))
    try:
        if table.get("advisor", {}).get("kind") == "recorded":
            (case / "short.toml").write_text("duration_s = 3\nload.rate_per_s = 100")
            run("run", "short.toml", "-o", "recorded", "--runtime=sim", "--no-control")
        (case / "expected.json").write_text(json.dumps(store(run)))
        with tarfile.open(case.with_suffix(".tar"), "w") as archive:
            archive.add(case, case.name)
    except subprocess.CalledProcessError as error:
        print(
            f"left out {case.name}: status {error.returncode}: {error.stderr[-200:]!r}", flush=True
        )
        return False
    finally:
        shutil.rmtree(case)
    return True


def store_cases(options: argparse.Namespace, threads: ThreadPoolExecutor) -> None:
    (inputs := options.corpus / "inputs").mkdir(parents=True)
    command = [options.environment / "bin/python", GENERATOR, inputs]
    lines = subprocess.check_output([*command, str(options.count), str(options.seed)]).splitlines()
    futures = []
    for index, line in enumerate(lines):
        table = json.loads(line)["table"]
        cases = {
            "sim": (table, partial(store_result, runtime="sim")),
            "cluster": (adapt_to_cluster(table), store_cluster),
        }
        if index % LIVE_PERIOD == 0:
            cases["live"] = (table, partial(store_result, runtime="live"))
        if index % CAMPAIGN_PERIOD == 0:
            cases["campaign"] = (table, store_campaign)
        for name, arguments in cases.items():
            case = options.corpus / f"{index:03}-{name}"
            futures.append(
                threads.submit(store_case, options.environment, inputs, case, *arguments)
            )
    print(f"stored {sum(future.result() for future in futures)} of {len(futures)} cases")


def open_archive(path: Path) -> bool:
    shutil.rmtree(case := path.with_suffix(""), ignore_errors=True)
    shutil.unpack_archive(path, path.parent)
    try:
        open_case(case)
    except (AssertionError, ValueError, subprocess.TimeoutExpired) as error:
        print(f"FAILED {case}: {error!r:.2500}", flush=True)
        return False
    shutil.rmtree(case)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4)
    commands = parser.add_subparsers(dest="command", required=True)
    store, opener = commands.add_parser("store"), commands.add_parser("open")
    store.add_argument("environment", type=lambda text: Path(text).absolute())
    store.add_argument("--count", type=int, default=40)
    store.add_argument("--seed", type=int, default=1)
    opener.add_argument("--pattern", default="*", help="of the case names")
    for command in (store, opener):
        command.add_argument("corpus", type=lambda text: Path(text).absolute())
    options = parser.parse_args()
    with ThreadPoolExecutor(options.workers) as threads:
        if options.command == "store":
            return store_cases(options, threads)
        paths = sorted(options.corpus.glob(f"{options.pattern}.tar"))
        results = list(threads.map(open_archive, paths))
    print(f"opened {sum(results)} of {len(results)} cases")
    sys.exit(not results or not all(results))


if __name__ == "__main__":
    main()
