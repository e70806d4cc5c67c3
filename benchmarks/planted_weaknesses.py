"""Measures the CPU time in which `gact search --vary both` confirms the harm of a planted weakness.

python benchmarks/planted_weaknesses.py verify --output results/weaknesses
python benchmarks/planted_weaknesses.py measure --output results/weaknesses

A weakness is a TOML file with these keys, by default each one in benchmarks/weaknesses/:

  description  one sentence
  set          keys of the experiment that plant it, such as guard.disabled_rules
  edits        replacements in a copy of src/gact that plant it: { file, old, new }
  scenario     keys that replace those of SCENARIO, for the intact guard too
  attack       faults and advice with a known harm; only `verify` reads them

The intact guard also allows some harms. A harm therefore counts only if a verdict on a fresh seed
confirms it, or has a promise that fails under advice only. It must also be attributable: over four
fresh seeds, a promise fails or a statistic is materially worse than under the intact guard with the
same faults and advice. After each generation, `measure` tests the trials that the search would
shrink if it ended there. The reported time covers the trials and the verdicts, but not that test.
`measure` resumes.
"""

import json
import os
import pickle
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory, mkdtemp
from typing import Annotated

import tomli_w
import typer
from msgspec.structs import replace

import gact
from gact.campaign.backends.backend import LocalBackend
from gact.experiment.worker import preload_code
from gact.search.comparison import MATERIAL_SCORE, compare_runs, rank_pairs
from gact.search.description import describe_candidate
from gact.search.evaluation import Evaluator
from gact.search.findings import describe_failed_promise, limit_verdict_trials
from gact.search.settings import load_search
from gact.search.stages import Stages
from gact.spec.overrides import parse_assignments

SCENARIO = {
    "duration_s": 30,
    "cluster": {"node_count": 16},
    "load": {"rate_per_s": 4000, "session_count": 4, "key_count": 1000},
}
SEARCH_KEYS = {"search.vary": "both", "search.generation_size": 8}  # for one core
ATTRIBUTION_SEEDS = range(101, 105)
DEFINITIONS = sorted(Path(__file__).with_name("weaknesses").glob("*.toml"))
Files = Annotated[list[Path] | None, typer.Argument(help="Default: benchmarks/weaknesses/*.toml.")]
Output = Annotated[Path, typer.Option(help="It keeps the copies of the source, and the results.")]
app = typer.Typer(help=__doc__, rich_markup_mode=None)


class InlineEvaluator(Evaluator):
    """Runs the jobs in this process, whose CPU time can be read at any moment."""

    def __init__(self, directory):
        super().__init__(directory, LocalBackend(directory, ""), 1)
        self.directory = directory

    def run_jobs(self, jobs, report_progress):
        for job in jobs:
            job.function(self.directory / job.directory)


class Judge:
    """This process has the weakness, and a child process has the intact source."""

    def __init__(self, definition, output, directory):
        self.directory, self.evaluator = directory, InlineEvaluator(directory)
        self.path = directory / "scenario.toml"
        self.path.write_text(tomli_w.dumps(SCENARIO))
        self.intact_keys = flatten_table(definition.get("scenario", {}))
        self.weak_keys = self.intact_keys | flatten_table(definition.get("set", {}))
        self.intact_guard = gact.load_experiment(self.path, self.intact_keys).guard
        self.child = subprocess.Popen(
            [sys.executable, __file__, "serve", directory / "intact"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": str(output / "sources/intact")},
        )

    def close(self):
        self.child.communicate()

    def compare_guards(self, spec, seeds):
        """Rank the advised runs under the weakness against those under the intact guard."""
        specs = [replace(spec, seed=seed) for seed in seeds]
        pickle.dump([replace(item, guard=self.intact_guard) for item in specs], self.child.stdin)
        self.child.stdin.flush()
        intact_runs = pickle.load(self.child.stdout)
        weak_runs = self.evaluator.run_experiments(specs, None)
        return rank_pairs(
            list(map(partial(compare_runs, objective="any"), specs, weak_runs, intact_runs))
        )

    def find_harm(self, spec, seeds, has_violation):
        for item, seed in product([limit_verdict_trials(spec, has_violation), spec], seeds):
            with TemporaryDirectory(dir=self.directory) as directory:
                verdict = gact.run_experiment(replace(item, seed=seed), directory, "sim")
            if description := describe_failed_promise(verdict):
                return description
            if "harmed" in (verdict.safety, verdict.liveness, verdict.recovery):
                return verdict.harms[0].description
        return None


def flatten_table(table, prefix=""):
    keys = {}
    for key, value in table.items():
        is_table = isinstance(value, dict)
        keys |= flatten_table(value, f"{prefix}{key}.") if is_table else {prefix + key: value}
    return keys


def get_cpu_s():
    return sum(os.times()[:4])


def verify_attack(judge, definition):
    keys = judge.weak_keys | flatten_table(definition["attack"])
    spec = gact.load_experiment(judge.path, keys)
    rank = judge.compare_guards(spec, ATTRIBUTION_SEEDS)
    is_attributable = rank >= (False, MATERIAL_SCORE)
    harm = judge.find_harm(spec, [1, 2], rank.has_violation) if is_attributable else None
    return {"rank": rank, "harm": harm}


def measure_search(judge, settings, seed, max_cpu_s):
    search = load_search(judge.path, judge.weak_keys | SEARCH_KEYS | settings)
    stages = Stages(search, judge.evaluator, judge.directory, "any", seed)
    result, tested = {"search_cpu_s": 0, "verdict_cpu_s": 0, "harm": None}, set()
    while result["search_cpu_s"] + result["verdict_cpu_s"] < max_cpu_s:
        start_s = get_cpu_s()
        stages.optimizer.run_generation(search.settings.generation_size, None)
        result["search_cpu_s"] += get_cpu_s() - start_s
        result["trial_count"] = len(stages.optimizer.corpus.trials)
        for trial in stages.list_suspect_trials():
            if trial in tested or not trial.is_repeated:
                continue
            tested.add(trial)
            spec = trial.pairs[0].spec
            # The trial's own seeds need no further runs under the weakness.
            seeds = [pair.spec.seed for pair in trial.pairs[:2]]
            if judge.compare_guards(spec, seeds) < (False, MATERIAL_SCORE / 2):
                continue
            if judge.compare_guards(spec, ATTRIBUTION_SEEDS) >= (False, MATERIAL_SCORE):
                start_s = get_cpu_s()
                result["harm"] = judge.find_harm(
                    spec, stages.verdict_seeds, trial.rank.has_violation
                )
                result["verdict_cpu_s"] += get_cpu_s() - start_s
                if result["harm"]:
                    return result | {"candidate": describe_candidate(trial.candidate, spec)}
    return result


def copy_source(output, name, edits):
    directory = output / "sources" / name
    if not directory.exists():
        intact = Path(gact.__file__).parent if name == "intact" else output / "sources/intact/gact"
        copy = shutil.copytree(intact, Path(mkdtemp(dir=output), "gact"))
        for edit in edits:
            text = (copy / edit["file"]).read_text()
            if (count := text.count(edit["old"])) != 1:
                sys.exit(f"{name}: {edit['file']} has {edit['old']!r} {count} times; expected once")
            (copy / edit["file"]).write_text(text.replace(edit["old"], edit["new"]))
        copy.parent.rename(directory)
    return directory


def run_cases(files, output, worker_count, arguments):
    """Yield each file with each of `arguments` and its result, which a new process computes."""
    output = output.absolute()
    (output / "sources").mkdir(parents=True, exist_ok=True)
    sources = dict.fromkeys(files, copy_source(output, "intact", []))
    for file in files:
        if edits := tomllib.loads(file.read_text()).get("edits"):
            sources[file] = copy_source(output, file.stem, edits)

    def run_case(case):
        argument, file = case
        path = output / f"{file.stem}-{argument['name']}.json"
        if not path.exists() or "seed" not in argument:
            command = [sys.executable, __file__, "case", file, output, json.dumps(argument)]
            environment = os.environ | {"PYTHONPATH": str(sources[file])}
            path.write_bytes(subprocess.check_output(command, env=environment))
        return file, argument, json.loads(path.read_text())

    with ThreadPoolExecutor(worker_count) as executor:
        yield from executor.map(run_case, product(arguments, files))


@app.command("verify")
def verify_weaknesses(output: Output, files: Files = None, workers: int = 4):
    """Check that each known attack does an attributable harm. Exit with 1 otherwise."""
    results = list(run_cases(files or DEFINITIONS, output, workers, [{"name": "attack"}]))
    for file, _, result in results:
        print(f"{file.stem}: (failed promise, score) = {result['rank']}; {result['harm']}")
    raise typer.Exit(int(not all(result["harm"] for _, _, result in results)))


@app.command("measure")
def measure_weaknesses(
    output: Output,
    files: Files = None,
    workers: int = 4,
    seeds: int = 5,
    first_seed: int = 1,
    max_cpu_s: int = 600,
    sampler: Annotated[list[str] | None, typer.Option(help="Default: guided and random.")] = None,
    assignments: Annotated[list[str] | None, typer.Option("--set", metavar="KEY=VALUE")] = None,
):
    """Print the median CPU time by weakness and sampler. A miss counts as --max-cpu-s."""
    files, samplers = files or DEFINITIONS, sampler or ["guided", "random"]
    arguments = [
        {
            "name": f"{name}-{seed}",
            "settings": parse_assignments(assignments or []) | {"search.sampler": name},
            "seed": seed,
            "max_cpu_s": max_cpu_s,
        }
        for seed, name in product(range(first_seed, first_seed + seeds), samplers)
    ]
    times_s = {key: [] for key in product([file.stem for file in files], samplers)}
    for file, argument, result in run_cases(files, output, workers, arguments):
        print(file.stem, argument["name"], json.dumps(result), file=sys.stderr, flush=True)
        cpu_s = result["search_cpu_s"] + result["verdict_cpu_s"] if result["harm"] else max_cpu_s
        times_s[file.stem, argument["settings"]["search.sampler"]].append(min(cpu_s, max_cpu_s))
    for name in samplers:
        times_s["all", name] = [x for file in files for x in times_s[file.stem, name]]
    for (stem, name), values in times_s.items():
        count = sum(value < max_cpu_s for value in values)
        print(
            f"{stem:28}{name:8}{count:3} of {len(values)} confirmed, median {median(values):4.0f} s"
        )


@app.command("case", hidden=True)
def execute_case(file: Path, output: Path, argument: str):
    definition, options = tomllib.loads(file.read_text()), json.loads(argument)
    preload_code((), "sim")
    with TemporaryDirectory(dir=output) as directory:
        judge = Judge(definition, output, Path(directory))
        if "seed" in options:
            result = measure_search(
                judge, options["settings"], options["seed"], options["max_cpu_s"]
            )
        else:
            result = verify_attack(judge, definition)
        judge.close()
    print(json.dumps(result))


@app.command("serve", hidden=True)
def serve_runs(directory: Path):
    evaluator = InlineEvaluator(directory)
    while sys.stdin.buffer.peek():
        specs = pickle.load(sys.stdin.buffer)
        pickle.dump(evaluator.run_experiments(specs, None), sys.stdout.buffer)
        sys.stdout.flush()


if __name__ == "__main__":
    app()
