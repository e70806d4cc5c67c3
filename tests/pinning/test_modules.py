import stat

import pytest

from gact.errors import InputError
from gact.pinning.copies import Copier
from gact.pinning.program import Program
from gact.pinning.sources import find_sources, require_pinned_parameters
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


@pytest.mark.parametrize("files", [(), (".",), ("package",)])
def test_private_script_or_listed_directory_copies_no_other_private_file(tmp_path, files, caplog):
    private_names = ("main.py", "keys.py", ".env", "package/.env")
    sources = dict.fromkeys(private_names, "import keys, package")
    write_files(tmp_path, sources | {"package/__init__.py": ""})
    for name in private_names:
        (tmp_path / name).chmod(0o600)
    copied = copy_program(tmp_path, ("python3", "-u", "main.py"), files=files)
    assert copied.keys() == {"main.py", "package/__init__.py"}
    assert "keys.py' is not copied" in caplog.text


@pytest.mark.parametrize("name", ["token", "keys.py"])
@pytest.mark.parametrize("arguments", ["main.py {}", "main.py --key={}", "-m main --key {}"])
def test_private_file_in_an_argument_must_be_listed(tmp_path, arguments, name):
    write_files(tmp_path, {"main.py": "", name: ""})
    (tmp_path / name).chmod(0o600)
    argv = ("python3", *arguments.format(tmp_path / name).split())
    program = Program(table="lab", directory=str(tmp_path), argv=argv)
    with pytest.raises(InputError, match=r"lab\.argv.*lab\.files"):
        require_pinned_parameters(program, find_sources(program, None))
    assert copy_program(tmp_path, argv, read_paths=(name,)).keys() == {"main.py"}
    assert copy_program(tmp_path, argv, files=(name,)).keys() == {"main.py", name}


def test_argument_in_a_private_directory_is_not_copied(tmp_path):
    write_files(tmp_path, {"main.py": "", "keys/token": ""})
    (tmp_path / "keys").chmod(0o700)
    assert copy_program(tmp_path, ("python3", "main.py", "keys/token")).keys() == {"main.py"}


def test_existing_copy_follows_a_corrected_mode(tmp_path):
    write_files(tmp_path, {"start": "#!/bin/sh"})
    for mode in (0o644, 0o755):
        (tmp_path / "start").chmod(mode)
        assert copy_program(tmp_path, ("./start",)) == {"start": mode}


@pytest.mark.parametrize(
    "command",
    ["./advisor -e", "./advisor", "./advisor --shell bash", "python3 -mmodel", "python3 -um model"],
)
def test_private_script_in_an_argument_is_not_the_entry_point(tmp_path, command):
    write_files(tmp_path, dict.fromkeys(("advisor", "model.py", "credentials.sh"), ""))
    (tmp_path / "credentials.sh").chmod(0o600)
    assert "credentials.sh" not in copy_program(tmp_path, (*command.split(), "credentials.sh"))


def test_private_script_after_an_option_of_its_interpreter_is_copied(tmp_path):
    write_files(tmp_path, {"main.js": ""})
    (tmp_path / "main.js").chmod(0o600)
    assert copy_program(tmp_path, ("node", "--no-warnings", "main.js")) == {"main.js": 0o600}
