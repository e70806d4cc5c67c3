"""Run mutmut 3 on a copy of the safety-critical modules, and print each surviving mutant."""

import argparse
import os
import shutil
import subprocess
import sys
from collections import Counter
from configparser import ConfigParser
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGETS = {  # glob patterns of the modules below src/gact, and of their fast tests below tests
    "consensus": (
        "consensus/safety_rules replication/quorum/certificates replication/quorum/accumulator "
        "consensus/restart/abstention consensus/restart/poll replication/block_tree "
        "replication/blocks replication/schedule core/views storage/signing",
        "consensus/test_* replication/test_* storage/test_signing client/test_proofs",
    ),
    "guard": (
        "guard/* core/waits",
        "guard/test_baseline guard/test_budgets guard/test_charges guard/test_guard "
        "guard/test_hint* guard/test_measurements guard/test_mode guard/test_policy "
        "guard/test_nominees guard/test_rules guard/test_waits guard/test_window "
        "guard/test_window_steps plugins/test_calls",
    ),
}


def list_files(directory: str, patterns: str) -> str:
    paths = [path for item in patterns.split() for path in ROOT.glob(f"{directory}/{item}.py")]
    return "\n".join(str(path.relative_to(ROOT)) for path in paths)


def prepare_copy(target: str, output_directory: Path) -> None:
    for name in ("src", "tests"):
        shutil.copytree(ROOT / name, output_directory / name)
    modules, tests = TARGETS[target]
    config = ConfigParser()
    config["mutmut"] = {
        "source_paths": "src",
        "only_mutate": list_files("src/gact", modules),
        "pytest_add_cli_args_test_selection": list_files("tests", tests),
    }
    config["tool:pytest"] = {
        "pythonpath": ".",
        "addopts": "--import-mode=importlib -k 'not million and not diagram'",
    }
    with (output_directory / "setup.cfg").open("w") as file:
        config.write(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", choices=TARGETS)
    parser.add_argument("output_directory", type=Path, help="a new directory for the copy")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    options = parser.parse_args()

    def run_mutmut(*arguments: str, stdout: int | None = subprocess.PIPE) -> str:
        command = [str(Path(sys.executable).with_name("mutmut")), *arguments]
        return subprocess.run(
            command, cwd=options.output_directory, check=True, stdout=stdout, text=True
        ).stdout

    prepare_copy(options.target, options.output_directory)
    run_mutmut("run", "--max-children", str(options.workers), stdout=None)
    counts: Counter[tuple[str, str]] = Counter()
    for line in run_mutmut("results", "--all", "true").splitlines():
        name, status = line.strip().split(": ")
        counts[name.rpartition(".")[0], status] += 1
        if status not in ("killed", "timeout"):
            print(status, name)
    for (module, status), count in sorted(counts.items()):
        print(module, status, count)


if __name__ == "__main__":
    main()
