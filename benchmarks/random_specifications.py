"""Prints random experiment tables that the installed release accepts, across all of its keys.

    RELEASE/.venv/bin/python benchmarks/random_specifications.py DIRECTORY COUNT SEED [--extreme]

Each line has the `table`, and the `spec` as that release stores it. DIRECTORY receives the files
that the tables name. Without --extreme the experiments are small enough to run.
"""

import argparse
import json
import random
import sys
from collections.abc import Iterator
from copy import deepcopy
from pathlib import Path
from typing import Any, get_args

import msgspec
from msgspec import inspect

from gact.errors import GactError
from gact.spec import comparisons
from gact.spec.experiment import ExperimentSpec
from gact.spec.guard import OptionalRule
from gact.spec.loading import build_experiment

KeyPath = tuple[str | int, ...]
FILES = {
    "advisor.py": "import gact\nclass Advisor(gact.Advisor):\n"
    "    def __init__(self, *args, **options): pass\n    def advise(self, observation): pass\n",
    "rates.csv": "time,rate\n0,10\n1,30\n2,20\n",
    "round-trips.csv": "source,destination,rtt_ms\neurope,asia,90\neurope,local,9\nasia,local,80\n",
}
BASE_TABLE = {"duration_s": 6, "drain_timeout_s": 5, "load": {"rate_per_s": 300}}
NODE_SETS = ["0", "f", "last:f", "1-2", "0-3/2", "25%", "all", "leader", "region:europe", " 1 , 3"]
REGIONS = ["local", "europe", "asia", "a,b"]
# A later release gave the first three names to built-in rules.
RULE_NAMES = ["cost-budget", "congestion-window", "early-timeout-quorum", "mine", "règle <1>"]
CHOICES: dict[str, list[Any]] = {
    **dict.fromkeys(("nodes", "groups", "targets"), NODE_SETS),
    **dict.fromkeys(("region", "near_region"), REGIONS),
    "name": RULE_NAMES,
    "disabled_rules": [*get_args(OptionalRule), *RULE_NAMES],
    "hosts": ["127.0.0.1", "localhost"],
    "data_directory": ["data"],
    "directory": ["."],
    "target": ["advisor.py:Advisor"],
    "python": [sys.executable],
    "argv": ["echo"],
    "source": ["recorded"],
    "files": ["rates.csv"],
    "read_paths": ["rates.csv"],
    "environment": ["HOME"],
    "digest": ["0" * 64],
    "rate_file": ["rates.csv"],
    "rate_columns": ["time", "rate"],
    "round_trip_file": ["round-trips.csv"],
}
WHOLE_VALUES: dict[str, list[Any]] = {
    "window_s": [[0, 1], [1, 3], [2, 2.5], [4, 1e9]],
    "round_trip_columns": [["source", "destination", "rtt_ms"]],
    "options": [{"a": [1, {"b": 0.5}]}, {"limit": float("inf")}, {"ü": ""}],
}
# They need a GPU, a BatchAdvisor or an advisor that reports the version.
SKIPPED_KEYS = {("advisor", name) for name in ("gpu_count", "max_batch_size", "version")}
# Keys that are valid only together.
GROUPS = [
    {("network", "regions"): ["a,b", "europe"], ("network", "round_trip_ms"): [[0, 30], [50, 1]]},
    {("advisor", "kind"): "python", ("advisor", "target"): "advisor.py:Advisor"},
    {("advisor", "kind"): "command", ("advisor", "argv"): ["echo", '{"ready": true}']},
    {("advisor", "kind"): "recorded", ("advisor", "source"): "recorded"},
]
# They are set last, because they slow down each later validation.
COSTLY_MAXIMA = {("cluster", "node_count"): 10_000, ("duration_s",): 604_800}
RUNNABLE_RANGES = {
    "node_count": (4, 10),
    "duration_s": (3, 9),
    "drain_timeout_s": (0, 8),
    "rate_per_s": (0, 600),
    "session_count": (1, 20),
    "size_bytes": (9, 2000),
    "key_count": (1, 5000),
    "hint_count": (1, 20),
    "max_replicate_count": (0, 2),
    "base_port": (12_000, 19_000),
    "metrics_port": (10_000, 11_999),
    "host_count": (1, 3),
}


def draw_comparison(rng: random.Random) -> str:
    operands = [*comparisons.INTEGER_OPERANDS, *getattr(comparisons, "BASELINE_OPERANDS", ())]
    left = rng.choice(["", "", "1.5 * "]) + rng.choice([*operands, "hint.timeout_ms"])
    if rng.random() < 0.2:
        return f"{left} {rng.choice(['in', 'not in'])} {rng.choice(comparisons.LIST_OPERANDS)}"
    right = rng.choice([*operands, "true", "-1", "700", "1_000", str(2**70)])
    return f"{left} {rng.choice(['<', '<=', '>', '>=', '==', '!='])} {right}"


class TableGenerator:
    def __init__(self, directory: Path, seed: str, is_extreme: bool) -> None:
        self._directory, self._is_extreme = directory, is_extreme
        self._rng = random.Random(seed)
        self._key_share = self._rng.choice([0.15, 0.3, 0.6])
        self.table: dict[str, Any] = deepcopy(BASE_TABLE)
        self.spec = build_experiment(self.table)

    def fill_table(self) -> None:
        for group in GROUPS:
            if self._rng.random() < 0.1:
                self._try_values(group)
        self._fill_struct((), inspect.type_info(ExperimentSpec))
        for key, value in COSTLY_MAXIMA.items():
            if self._is_extreme and self._rng.random() < 0.05:
                self._try_values({key: value})

    def _fill_struct(self, path: KeyPath, info: Any) -> None:
        for field in info.fields:
            key = (*path, field.encode_name)
            if key in SKIPPED_KEYS:
                continue
            options = [
                t for t in getattr(field.type, "types", [field.type]) if t != inspect.NoneType()
            ]
            option = self._rng.choice(options)
            item_type = getattr(option, "item_type", None)
            if isinstance(option, inspect.StructType):
                if len(options) == 1 or self._rng.random() < self._key_share:
                    self._fill_struct(key, option)
            elif isinstance(item_type, inspect.StructType):
                self._fill_array(key, item_type)
            elif field.name in ("kind", "behavior") or self._rng.random() < self._key_share:
                default = None if field.default is msgspec.NODEFAULT else field.default
                if (field.name, len(path)) != ("kind", 1) or "kind" not in self.table.get(
                    path[0], {}
                ):
                    any(
                        self._try_values({key: self._draw_value(field.name, option, default)})
                        for _ in range(3)
                    )

    def _fill_array(self, path: KeyPath, info: Any) -> None:
        index = 0
        for _ in range(self._rng.randrange(4)):
            required = [field for field in info.fields if field.required]
            item = {field.name: self._draw_value(field.name, field.type) for field in required}
            if self._try_values({(*path, index): item}):
                self._fill_struct((*path, index), info)
                index += 1

    def _draw_value(self, name: str, info: Any, default: Any = None) -> Any:
        rng = self._rng
        match info:
            case inspect.TupleType() | inspect.DictType() if name in WHOLE_VALUES:
                return rng.choice(WHOLE_VALUES[name])
            case inspect.TupleType():
                return [
                    self._draw_value(name, *pair)
                    for pair in zip(info.item_types, default, strict=True)
                ]
            case inspect.VarTupleType():
                return [self._draw_value(name, info.item_type) for _ in range(rng.randint(1, 2))]
            case inspect.LiteralType():
                return rng.choice(info.values)
            case inspect.BoolType():
                return rng.random() < 0.5
            case inspect.IntType() | inspect.FloatType():
                number = self._draw_number(name, info, default)
                return int(number) if isinstance(info, inspect.IntType) else float(number)
        return draw_comparison(rng) if name == "when" else rng.choice(CHOICES.get(name, REGIONS))

    def _draw_number(self, name: str, info: Any, default: Any) -> Any:
        rng = self._rng
        is_costly = any(name == key[-1] for key in COSTLY_MAXIMA)
        if self._is_extreme and not is_costly and rng.random() < 0.6:
            return rng.choice([-(2**40) if info.ge is None else info.ge, info.le or 2**40])
        if name in RUNNABLE_RANGES:
            return rng.randint(*RUNNABLE_RANGES[name])
        if default and isinstance(default, int | float):
            return default * rng.choice([0.3, 0.5, 0.8, 1.5, 3])
        return rng.choice([0, 0.02, 0.5, 1, 2, 3, 50, 900, 3000])

    def _try_values(self, values: dict[Any, Any]) -> bool:
        table = deepcopy(self.table)
        for (*parents, name), value in values.items():
            parent: Any = table
            for part, child in zip(parents, [*parents[1:], name], strict=False):
                if isinstance(part, str) and not isinstance(parent.get(part), dict | list):
                    parent[part] = [] if isinstance(child, int) else {}
                parent = parent[part]
            if isinstance(name, int):
                parent.append(value)
            else:
                parent[name] = value
        try:
            self.spec, self.table = build_experiment(table, "table", self._directory), table
        except (GactError, ArithmeticError, MemoryError):
            return False
        return True


def generate_lines(directory: Path, count: int, seed: int, is_extreme: bool) -> Iterator[str]:
    for name, content in FILES.items():
        (directory / name).write_text(content)
    for index in range(count):
        generator = TableGenerator(directory, f"{seed}-{index}", is_extreme)
        generator.fill_table()
        spec = msgspec.json.encode(generator.spec).decode().replace(str(directory.resolve()), ".")
        yield json.dumps({"table": generator.table, "spec": json.loads(spec)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("count", type=int)
    parser.add_argument("seed", type=int)
    parser.add_argument("--extreme", action="store_true", help="also draw the bounds of each key")
    options = parser.parse_args()
    for line in generate_lines(options.directory, options.count, options.seed, options.extreme):
        print(line, flush=True)


if __name__ == "__main__":
    main()
