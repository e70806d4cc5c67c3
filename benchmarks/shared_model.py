"""The cost of a BatchAdvisor in a campaign: replica time per call, start-up, and memory.

The runs have no controls. The replicas' time includes the padding and the encoding of the hints.
"""

import argparse
import json
import resource
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path
from statistics import median

import psutil
import tomli_w

import gact

MODELS_PATH = Path(__file__).resolve().parents[1] / "examples/learned-night/models.py"


def measure_replicas():
    """Return the memory in bytes of each replica of the campaign's model server."""
    sizes = []
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            if any(item.endswith("python_worker.py") for item in process.cmdline()):
                sizes.append(process.memory_info().rss)
    return sizes


def run_campaign(arguments, directory):
    advisor = {
        "kind": "python",
        "target": f"{MODELS_PATH}:{arguments.model}",
        "options": {"size": arguments.size},
        "latency": {"p50_ms": 20},
        "max_batch_size": arguments.batch_size,
    }
    advisor |= {"replica_count": arguments.replicas} if arguments.replicas else {}
    settings = {"duration_s": arguments.duration, "cluster.node_count": arguments.nodes}
    campaign = {"runtime": "sim", "replay_fraction": 0, "set": settings | {"advisor": advisor}}
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
    campaign["experiments"] = [{"sweep": {"seed": list(seeds)}}]
    (directory / "campaign.toml").write_text(tomli_w.dumps(campaign))
    plan = gact.load_campaign(directory / "campaign.toml", control=False)
    gact.run_campaign(plan, directory / "output", arguments.workers)
    return sorted(directory.glob("output/experiments/*/advised"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="Network")
    parser.add_argument("--size", default="50M")
    for name, default in (("runs", 32), ("batch-size", 16), ("nodes", 150), ("duration", 120)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--replicas", type=int)
    arguments, has_ended, samples = parser.parse_args(), threading.Event(), []

    def sample_memory():
        while not has_ended.wait(2):
            samples.append(measure_replicas())

    threading.Thread(target=sample_memory, daemon=True).start()
    start_s = time.monotonic()
    with tempfile.TemporaryDirectory() as name:
        runs = run_campaign(arguments, Path(name))
        has_ended.set()
        statuses = [json.loads((run / "advisor/status.json").read_text()) for run in runs]
        manifests = [json.loads((run / "manifest.json").read_text()) for run in runs]
    call_count = sum(status["call_count"] for status in statuses)
    usage, peak = resource.getrusage(resource.RUSAGE_CHILDREN), max(samples, key=sum)
    results = {
        "states": sorted({(status["state"], status["is_repeatable"]) for status in statuses}),
        "replica_ms_per_call": 1000 * sum(item["replica_cpu_s"] for item in statuses) / call_count,
        "simulation_cpu_s_per_run": median(manifest["cpu_s"] for manifest in manifests),
        "total_cpu_s_per_run": (usage.ru_utime + usage.ru_stime) / len(runs),
        "wall_s": time.monotonic() - start_s,
        "replica_megabytes": [size >> 20 for size in peak],
        "first_digest": manifests[0]["trace"]["digest"][:16],
    }
    print(json.dumps(results, indent=2))


if __name__ == "__main__":
    main()
