import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from gact.advisors.hosting.copies import AdvisorCopier, get_copy_root, rebase_copy
from gact.errors import InputError
from gact.pinning import copies
from gact.spec.loading import format_experiment, load_experiment
from tests.advisors.builders import create_spec, write_files

MODULES = {
    "model.py": "import helper\nfrom layers.dense import Dense",
    "helper.py": "",
    "layers/dense.py": "",
    "package/__init__.py": "",
    "package/table.csv": "",
}
EXCLUDED_FILES = {
    "results/old/advised/trace/nodes.trace": "",
    "results/old/advisors/0/files/model.py": "",
    "cluster/cluster.json": "",
    "cluster/keys/0.key": "",
    "environment/pyvenv.cfg": "",
    "environment/lib/module.py": "",
    "__pycache__/model.pyc": "",
    ".git/config": "",
    "output/partial": "",
}
PYTHON = {"kind": "python", "target": "model.py:Model"}


def list_names(advisor):
    directory = Path(advisor.directory)
    return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()}


def compute_digest(directory, **keys):
    return AdvisorCopier().compute_digest(create_spec(directory, **keys).advisor)


@pytest.mark.parametrize(
    ("files", "extra_names"), [([], set()), (["."], {"notes.txt", "unrelated/plot.py"})]
)
def test_copy_has_the_modules_and_no_results_or_keys(tmp_path, files, extra_names):
    write_files(tmp_path, MODULES | EXCLUDED_FILES | {"notes.txt": "", "unrelated/plot.py": ""})
    (tmp_path / "link.py").symlink_to("cluster/keys/0.key")
    (tmp_path / "package" / "cycle").symlink_to(".")
    advisor = create_spec(tmp_path, files=files, **PYTHON).advisor
    copy = AdvisorCopier().copy_files(advisor, tmp_path / "output")
    assert list_names(copy) == {*MODULES, *extra_names}
    assert AdvisorCopier().compute_digest(advisor, tmp_path / "output") == copy.digest


@pytest.mark.parametrize("name", ["cluster", "cluster/keys/0.key", "results/old/advised"])
def test_result_or_key_in_files_is_refused(tmp_path, name):
    write_files(tmp_path, MODULES | EXCLUDED_FILES)
    with pytest.raises(InputError, match=r"advisor\.files.*output or cluster directory"):
        compute_digest(tmp_path, files=[name], **PYTHON)


@pytest.mark.parametrize("changed_name", MODULES)
@pytest.mark.parametrize("form", ["relative", "target", "argv", "module"])
def test_digest_covers_each_module(tmp_path, form, changed_name):
    write_files(tmp_path / "model", MODULES)
    (tmp_path / "experiments").mkdir()
    script = tmp_path / "model" / "model.py"
    keys = {
        "relative": {"kind": "python", "target": "../model/model.py:Model"},
        "target": {"kind": "python", "target": f"{script}:Model"},
        "argv": {"kind": "command", "argv": ["python3", str(script)]},
        "module": {"kind": "command", "argv": ["python3", "-m", "model"], "directory": "../model"},
    }[form]
    advisor = create_spec(tmp_path / "experiments", **keys).advisor
    digest = AdvisorCopier().compute_digest(advisor)
    write_files(tmp_path / "model", {changed_name: MODULES[changed_name] + "\n"})
    assert AdvisorCopier().compute_digest(advisor) != digest


def test_digest_does_not_depend_on_the_directory(tmp_path):
    write_files(tmp_path / "a", MODULES)
    write_files(tmp_path / "b", MODULES)
    assert compute_digest(tmp_path / "a", **PYTHON) == compute_digest(tmp_path / "b", **PYTHON)


def test_sweep_reads_shared_weights_once_and_ignores_a_later_save(tmp_path, monkeypatch):
    write_files(tmp_path, MODULES | {"weights.bin": "first", "other.bin": ""})
    hashed_paths, hash_file = [], copies.hash_file
    monkeypatch.setattr(
        copies, "hash_file", lambda path: hashed_paths.append(path) or hash_file(path)
    )
    copier = AdvisorCopier()
    for seed in range(6):
        files = ["weights.bin", "other.bin"][: 1 + seed % 2]
        advisor = create_spec(tmp_path, files=files, seed=seed, **PYTHON).advisor
        copy = copier.copy_files(advisor, tmp_path / "output")
        (tmp_path / "weights.bin").write_text("second")
        assert Path(copy.directory, "weights.bin").read_text() == "first"
    assert hashed_paths.count(tmp_path / "weights.bin") == 1


def test_save_between_digest_and_copy_is_refused(tmp_path):
    write_files(tmp_path, MODULES)
    copier, advisor = AdvisorCopier(), create_spec(tmp_path, **PYTHON).advisor
    copier.compute_digest(advisor)
    (tmp_path / "helper.py").write_text("changed = True")
    with pytest.raises(InputError, match=r"helper\.py changed"):
        copier.copy_files(advisor, tmp_path / "output")
    assert not any((tmp_path / "output" / "advisors").iterdir())


def test_damaged_copy_is_refused_as_a_source_and_repaired_from_the_original(tmp_path):
    write_files(tmp_path, MODULES)
    advisor = create_spec(tmp_path, **PYTHON).advisor
    copy = AdvisorCopier().copy_files(advisor, tmp_path / "output")
    Path(copy.directory, "helper.py").write_text("changed = True")
    with pytest.raises(InputError, match=r"advisor\.digest.*have changed"):
        AdvisorCopier().compute_digest(copy)
    assert AdvisorCopier().copy_files(advisor, tmp_path / "output") == copy
    assert Path(copy.directory, "helper.py").read_text() == ""


def test_stored_experiment_needs_only_its_moved_output_directory(tmp_path):
    write_files(tmp_path / "model", MODULES)
    spec = create_spec(tmp_path / "model", **PYTHON)
    output_directory = tmp_path / "output"
    copy = AdvisorCopier().copy_files(spec.advisor, output_directory)
    text = format_experiment(replace(spec, advisor=copy), output_directory)
    (output_directory / "experiment.toml").write_text(text)
    shutil.rmtree(tmp_path / "model")
    moved_directory = output_directory.rename(tmp_path / "moved")
    loaded = load_experiment(moved_directory / "experiment.toml", {"seed": 9}).advisor
    assert loaded == rebase_copy(copy, moved_directory)
    second_copy = AdvisorCopier().copy_files(loaded, tmp_path / "second")
    assert second_copy.digest == copy.digest
    assert get_copy_root(second_copy).parent == tmp_path / "second" / "advisors"
    assert list_names(second_copy) == set(MODULES)


def test_empty_directory_in_files_is_copied_and_copied_again(tmp_path):
    write_files(tmp_path, {"model.py": ""})
    (tmp_path / "checkpoints").mkdir()
    advisor = create_spec(tmp_path, files=["checkpoints"], **PYTHON).advisor
    for name in ("first", "second"):
        advisor = AdvisorCopier().copy_files(advisor, tmp_path / name)
        assert Path(advisor.directory, "checkpoints").is_dir()
