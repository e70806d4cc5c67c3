import stat

import pytest

from gact.pinning.copies import Copier
from gact.pinning.program import Program
from gact.pinning.sources import find_sources
from tests.advisors.builders import write_files

SIBLINGS = ("env.sh", "plot.py", "tool.js", "analysis.R", "node_modules/a/index.js", "notes.txt")


def copy_program(directory, argv, **fields):
    """Return the mode of each copied file."""
    program = Program(table="lab", directory=str(directory), argv=argv, **fields)
    copier = Copier()
    pin = copier.build_pin(program, find_sources(program, directory / "output"))
    root = copier.write_copy(pin, directory / "output") / pin.index.working_directory
    paths = [path for path in root.rglob("*") if path.is_file()]
    return {str(path.relative_to(root)): stat.S_IMODE(path.stat().st_mode) for path in paths}


@pytest.mark.parametrize(
    ("script", "source", "expected"),
    [
        ("main.py", "env = analysis = tool = 1", {"plot.py"}),
        ("main.py", "run(['Rscript', './analysis.R'])", {"plot.py", "analysis.R"}),
        ("main.js", "", {"tool.js", "node_modules/a/index.js"}),
        ("main.sh", "", set(SIBLINGS) - {"notes.txt"}),
    ],
)
def test_only_importable_or_named_siblings_are_copied(tmp_path, script, source, expected):
    write_files(tmp_path, dict.fromkeys(SIBLINGS, "") | {script: source})
    assert copy_program(tmp_path, ("env", script)).keys() == {script, *expected}


@pytest.mark.parametrize(
    "argv", [("sh", "main.sh"), ("python3", "main.py"), ("python3", "-m", "main")]
)
def test_private_file_is_copied_only_if_listed_and_modes_are_kept(tmp_path, argv, caplog):
    modes = {"main.py": 0o750, "main.sh": 0o644, "package/__init__.py": 0o640}
    private_names = ("env.sh", "keys.py", "package/.env", "hidden/__init__.py")
    write_files(tmp_path, dict.fromkeys((*modes, *private_names), "env.sh keys package hidden"))
    for name, mode in (modes | dict.fromkeys(private_names[:3], 0o600) | {"hidden": 0o700}).items():
        (tmp_path / name).chmod(mode)
    copied = copy_program(tmp_path, argv)
    assert copied.items() <= modes.items() and "package/__init__.py" in copied
    assert "keys.py' is not copied" in caplog.text
    assert copy_program(tmp_path, argv, files=("keys.py",)) == copied | {"keys.py": 0o600}


def test_private_script_gets_the_private_modules_that_it_names(tmp_path):
    write_files(tmp_path, {"main.py": "import helper", "helper.py": "", "keys.py": ""})
    for path in tmp_path.iterdir():
        path.chmod(0o600)
    assert copy_program(tmp_path, ("python3", "main.py")) == {"main.py": 0o600, "helper.py": 0o600}


def test_existing_copy_follows_a_corrected_mode(tmp_path):
    write_files(tmp_path, {"start": "#!/bin/sh"})
    for mode in (0o644, 0o755):
        (tmp_path / "start").chmod(mode)
        assert copy_program(tmp_path, ("./start",)) == {"start": mode}
