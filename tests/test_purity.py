"""Step code depends only on its arguments. The guard and the voting rules have no cache either.

The simulator executes a step once for many nodes, so anything else would differ from a live run.
"""

import ast
from pathlib import Path

import pytest

import gact

PACKAGE_DIRECTORY = Path(gact.__file__).parent
PURE_MODULE_PATHS = [
    *sorted(PACKAGE_DIRECTORY.glob("consensus/**/safety_rules.py")),
    *sorted(PACKAGE_DIRECTORY.glob("guard/**/*.py")),
]
STEP_MODULE_PATHS = [
    path
    for package in ("consensus", "core", "faults/byzantine", "guard", "node", "replication")
    for path in sorted(PACKAGE_DIRECTORY.glob(f"{package}/**/*.py"))
    if path != PACKAGE_DIRECTORY / "core/local.py"  # it tells symbols from integers
]
IMPURE_MODULES = {"asyncio", "datetime", "os", "pathlib", "random", "secrets", "socket", "sys"}
IMPURE_MODULES |= {"threading", "time", "uuid"}
IMPURE_FUNCTIONS = {"globals", "hash", "id", "input", "open"}
MUTATING_METHODS = {"add", "append", "appendleft", "clear", "discard", "extend", "fill", "insert"}
MUTATING_METHODS |= {"pop", "popitem", "popleft", "remove", "setdefault", "sort", "update"}
CONSTRUCTORS = {"__init__", "prepare_behavior"}
CACHE_NAMES = {"cache", "cached_property", "lru_cache", "__dict__", "force_setattr", "vars"}


def list_hidden_state(source):
    """Return the line numbers of `global` statements, caches and empty module-level containers."""
    tree = ast.parse(source)
    nodes = [
        node
        for node in ast.walk(tree)
        if isinstance(node, ast.Global)
        or CACHE_NAMES & {getattr(node, field, None) for field in ("id", "attr", "name")}
    ]
    nodes += [
        node
        for node in tree.body
        if isinstance(node, ast.Assign | ast.AnnAssign)
        and ast.unparse(node).endswith(("= {}", "= []", "= set()"))
    ]
    return sorted({node.lineno for node in nodes})


@pytest.mark.parametrize("path", PURE_MODULE_PATHS, ids=lambda path: path.stem)
def test_module_has_no_cache_or_global(path):
    assert list_hidden_state(path.read_text()) == []


@pytest.mark.parametrize(
    "source",
    [
        "def step(): global last_step",
        "from functools import cache as memoize",
        "step = functools.lru_cache(8)(step)",
        "header.__dict__['digest'] = digest",
        "_OUTCOMES: dict[int, int] = {}",
    ],
)
def test_hidden_state_is_detected(source):
    assert list_hidden_state(source) == [1]


def get_root_name(node):
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return getattr(node, "id", None)


def get_mutated_name(node):
    if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load):
        return get_root_name(node)
    if isinstance(node, ast.Call) and getattr(node.func, "attr", None) in MUTATING_METHODS:
        name = get_root_name(node.func)
        return None if name in ("np", "operator") else name
    if isinstance(node, ast.Call) and getattr(node.func, "id", None) in ("next", "setattr"):
        return get_root_name(node.args[0])
    return None


def list_mutations(function, is_shared_method):
    """Return the nodes that change an object which outlives the step."""
    nodes = list(ast.walk(function))
    own_names = {node.arg for node in nodes if isinstance(node, ast.arg)} - {"cls"}
    own_names |= {
        node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
    }
    if is_shared_method and function.name not in CONSTRUCTORS:
        own_names.discard("self")
    return [node for node in nodes if get_mutated_name(node) not in {None, *own_names}]


def is_impure(node):
    match node:
        case ast.Global() | ast.Attribute(attr="random"):
            return True
        case ast.Import(names=names):
            return any(alias.name.split(".")[0] in IMPURE_MODULES for alias in names)
        case ast.ImportFrom(module=module):
            return bool(IMPURE_MODULES & {module.split(".")[0], module.removeprefix("numpy.")})
        case ast.Call(func=ast.Name(id=name), args=arguments):
            return name in IMPURE_FUNCTIONS or (name, len(arguments)) == ("pow", 3)
        case ast.Compare(left=ast.Call(func=ast.Name(id="type")), comparators=[other]):
            return any(getattr(item, "id", None) == "int" for item in ast.walk(other))
    return False


def list_impurities(source):
    """Return the line numbers. All nodes share one `Logic`, and one `Behavior` of each entry."""
    tree = ast.parse(source)
    for node in ast.walk(tree):
        if getattr(node, "name", None) == "__hash__":
            node.body = []
    nodes = list(filter(is_impure, ast.walk(tree)))
    shared_classes = {"Behavior"}
    for item in tree.body:
        if isinstance(item, ast.FunctionDef):
            nodes += list_mutations(item, False)
        elif isinstance(item, ast.ClassDef):
            if item.name.endswith("Logic") or shared_classes & set(map(get_root_name, item.bases)):
                shared_classes.add(item.name)
            for method in item.body:
                if isinstance(method, ast.FunctionDef):
                    nodes += list_mutations(method, item.name in shared_classes)
    return sorted({node.lineno for node in nodes})


def test_step_code_is_pure():
    impurities = {str(path): list_impurities(path.read_text()) for path in STEP_MODULE_PATHS}
    assert len(impurities) > 50
    assert {path: lines for path, lines in impurities.items() if lines} == {}


@pytest.mark.parametrize(
    "source",
    [
        "def step(): global step_count",
        "def step(): return next(_COUNTER)",
        "def step(): _COUNTS[0] += 1",
        "def step(event): _SEEN.add(event)",
        "def step(): Replica.step_count += 1",
        "class Logic:\n  def step(self): self.step_count += 1",
        "class Flood(Behavior):\n  def wrap_step(self, event): self._seen.append(event)",
        "import time",
        "from numpy.random import default_rng",
        "def step(): return np.random.random()",
        "def step(event): return hash(event)",
        "def step(now_us): return type(now_us) is int",
    ],
)
def test_impurity_is_detected(source):
    assert list_impurities(source) == [source.count("\n") + 1]
