import json
import sys

import pytest

from gact.advisors.answers import read_answers
from gact.advisors.context import build_context
from gact.spec.experiment import build_cluster_config
from gact.spec.loading import build_experiment
from tests.advisors.builders import GuardGroup, create_command, write_files

FILES = {
    "torch/__init__.py": "def manual_seed(value): globals()['seed'] = value",
    "draw.py": "import random; print(random.random())",
    "model.py": """
import json, random, subprocess, sys

def draw_values():
    assert "numpy" not in sys.modules and "torch" not in sys.modules
    import numpy, torch
    children = [float(subprocess.check_output([sys.executable, "draw.py"])) for _ in range(2)]
    return [random.random(), numpy.random.rand(), torch.seed, *children]

class Model:
    def setup(self, context): pass
    def advise(self, observation): return [draw_values()]

if __name__ == "__main__":
    print('{"ready": true}', flush=True)
    input()
    print(json.dumps({"call_id": 0, "hints": [draw_values()]}), flush=True)
""",
}
PYTHON = {"kind": "python", "target": "model.py:Model"}


def run_one_call(directory, /, **keys):
    directory.mkdir()
    GuardGroup(directory, directory="../model", **keys).run_and_close(1)
    return json.loads(next(read_answers(directory)).lines[0])


@pytest.mark.parametrize(
    "keys",
    [
        PYTHON,
        PYTHON | {"sandbox": False},
        {"kind": "command", "argv": ["sh", "-c", f"{sys.executable} model.py"]},
    ],
)
def test_global_generators_follow_the_seed(tmp_path, keys):
    write_files(tmp_path / "model", FILES)
    first, repeated, other = (
        run_one_call(tmp_path / str(index), seed=seed, **keys)
        for index, seed in enumerate((2**40, 2**40, 5))
    )
    assert first == repeated
    assert len({*first, *other}) == 10


def test_own_sitecustomize_still_runs(tmp_path, monkeypatch):
    write_files(tmp_path, {"site/sitecustomize.py": "VALUE = 7", "model/empty": ""})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"))
    keys = create_command("read_call(); send_answer(sys.modules['sitecustomize'].VALUE)")
    assert run_one_call(tmp_path / "run", environment=["PYTHONPATH"], **keys) == 7


def test_each_replicate_has_its_own_seed_unless_the_advisor_sets_one():
    def list_seeds(**advisor):
        specs = [
            build_experiment({"seed": 9, "replicate": n, "advisor": advisor}) for n in range(4)
        ]
        return [build_context(spec, build_cluster_config(spec)).seed for spec in specs]

    seeds = list_seeds()
    assert seeds[0] == 9 and len(set(seeds)) == 4 and max(seeds) < 2**31
    assert list_seeds(seed=3) == [3] * 4
