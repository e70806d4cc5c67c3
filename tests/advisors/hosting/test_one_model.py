"""A model that is edited during an experiment: its runs use one version, or are refused."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import tomllib
import venv
from pathlib import Path

import pytest
from msgspec.structs import replace

import gact
from gact.advisors.answers import read_answers
from gact.advisors.hosting.copies import AdvisorCopier, get_copy_root, rebase_copy
from gact.campaign.backends.archives import pack_entries, unpack_entries
from gact.errors import InputError
from gact.pinning.index import read_index
from gact.spec.loading import build_experiment, format_experiment
from tests.advisors.builders import (
    GuardGroup,
    create_spec,
    read_status,
    start_advisor_host,
    write_files,
)
from tests.advisors.hosting.test_host import exchange_rounds
from tests.runtime.launcher.processes import wait_until

MODEL = """
import gact

class Model(gact.Advisor):
    def setup(self, context):
        self.options = context.options

    def advise(self, observation):
        return {"timeout_ms": int(%s)}
"""
PYTHON = {"kind": "python", "target": "model.py:Model"}
# As setuptools writes it, which appends the finder too.
FINDER = """
import importlib.util, sys
MAPPING = {'%s': '%s'}
class Finder:
    def find_spec(name, path=None, target=None):
        if name in MAPPING:
            return importlib.util.spec_from_file_location(name, MAPPING[name] + '/__init__.py')
sys.meta_path.append(Finder)
"""


def pin_advisor(tmp_path, expression, **keys):
    write_files(tmp_path / "advisor", {"model.py": MODEL % expression})
    spec = create_spec(tmp_path / "advisor", **PYTHON | keys)
    copy = AdvisorCopier().copy_files(spec.advisor, tmp_path / "output")
    return replace(spec, advisor=copy)


def start_group(tmp_path, spec):
    (tmp_path / "run").mkdir(exist_ok=True)
    table = tomllib.loads(format_experiment(spec))["advisor"]
    return GuardGroup(tmp_path / "run", **table)


def read_timeout_ms(tmp_path, spec):
    start_group(tmp_path, spec).run_and_close(1)
    return json.loads(next(read_answers(tmp_path / "run")).lines[0])["timeout_ms"]


def create_environment(tmp_path, files):
    venv.create(tmp_path / "environment", symlinks=True)
    site_directory = next(tmp_path.glob("environment/lib/*/site-packages"))
    write_files(site_directory, files)
    return {"python": str(tmp_path / "environment/bin/python")}, site_directory


def install_project(tmp_path, monkeypatch, method):
    """Return the keys with which the advisor imports from `tmp_path / "project"`."""
    project = tmp_path / "project"
    if method == "PYTHONPATH":
        monkeypatch.setenv("PYTHONPATH", str(project))
        return {"environment": ["PYTHONPATH"]}
    files = {"project.pth": str(project)}
    if method != "pth":
        name = "library" if method == "hook" else "renamed"
        files = {
            "project.pth": "import __editable___project_finder",
            "__editable___project_finder.py": FINDER % (name, project / "library"),
        }
    return create_environment(tmp_path, files)[0]


@pytest.mark.parametrize("sandbox", [True, False])
@pytest.mark.parametrize("method", ["PYTHONPATH", "pth", "hook"])
def test_modules_on_the_search_path_are_copied(tmp_path, monkeypatch, method, sandbox):
    files = {
        "library/__init__.py": "VALUE = open(__path__[0] + '/../data/weights').read()",
        "data/weights": "1000",
    }
    write_files(tmp_path / "project", files)
    keys = install_project(tmp_path, monkeypatch, method) | {"sandbox": sandbox}
    # The name is computed, as in a pickle.
    arguments = tmp_path, "__import__('lib' + 'rary').VALUE"
    spec = pin_advisor(*arguments, files=["../project/data/weights"], **keys)
    write_files(tmp_path / "project", {"library/__init__.py": "VALUE = 2000"})
    assert read_timeout_ms(tmp_path, spec) == 1000
    edited = pin_advisor(*arguments, files=["../project/data/weights"], **keys)
    assert edited.advisor.digest != spec.advisor.digest

    # A Ray worker has only the archive of the copy.
    root = get_copy_root(spec.advisor)
    archive = list(pack_entries(root.parent, [root.name], follows_links=False))
    for path in (root, tmp_path / "project"):
        shutil.rmtree(path)
    monkeypatch.delenv("PYTHONPATH", raising=False)
    unpack_entries(archive, root.parent)
    assert read_timeout_ms(tmp_path, spec) == 1000


def test_editable_project_does_not_shadow_installed_modules(tmp_path):
    write_files(tmp_path / "project", {"colorsys.py": "raise SystemExit", "other.py": "VALUE = 1"})
    files = {"project.pth": str(tmp_path / "project"), "other.py": "VALUE = 1000"}
    keys, _ = create_environment(tmp_path, files)
    spec = pin_advisor(tmp_path, "__import__('colorsys') and __import__('other').VALUE", **keys)
    assert read_timeout_ms(tmp_path, spec) == 1000


def test_copy_of_format_1_imports_in_place(tmp_path, monkeypatch):
    spec = pin_advisor(tmp_path, "__import__('library').VALUE", environment=["PYTHONPATH"])
    root = get_copy_root(spec.advisor)
    index = read_index(root)
    names = ("working_directory", "aliases", "file_digests")
    table = {"format_version": 1, **{name: getattr(index, name) for name in names}}
    (root / "copy.json").write_text(json.dumps(table))
    write_files(tmp_path / "project", {"library/__init__.py": "VALUE = 1000"})
    install_project(tmp_path, monkeypatch, "PYTHONPATH")
    assert AdvisorCopier().compute_digest(spec.advisor) == spec.advisor.digest
    assert read_timeout_ms(tmp_path, spec) == 1000


@pytest.mark.parametrize("method", ["read_paths", "pip --target", "renaming hook"])
def test_change_in_place_is_refused_during_a_run_and_before_the_next(tmp_path, monkeypatch, method):
    path = tmp_path / "project/library/__init__.py"
    write_files(path.parent, {path.name: "VALUE = 1000"})
    if method == "read_paths":
        expression, keys = f"open({str(path)!r}).read()[-4:]", {"read_paths": ["../project"]}
    elif method == "pip --target":
        write_files(tmp_path, {"project/library-1.0.dist-info/RECORD": ""})
        keys = install_project(tmp_path, monkeypatch, "PYTHONPATH")
        expression = "__import__('library').VALUE"
    else:
        expression, keys = "__import__('renamed').VALUE", install_project(tmp_path, None, method)
    spec = pin_advisor(tmp_path, expression, **keys)
    group = start_group(tmp_path, spec)
    path.write_text("VALUE = 20000")
    with pytest.raises(InputError, match=r"__init__\.py changed during the run"):
        group.run_and_close(1)
    with pytest.raises(InputError, match=r"not those that were pinned.*advisor\.read_paths"):
        start_group(tmp_path, spec)
    with pytest.raises(InputError, match=r"advisor\.digest.*have changed"):
        AdvisorCopier().compute_digest(spec.advisor)
    path.write_text("VALUE = 1000")
    assert read_timeout_ms(tmp_path, spec) == 1000


def test_listed_file_inside_read_paths_is_read_from_the_copy_or_refused(tmp_path):
    path = tmp_path / "project/weights"
    write_files(path.parent, {path.name: "1000"})
    keys = {"files": [str(path)], "read_paths": [str(path.parent)]}
    spec = pin_advisor(tmp_path, f"open({str(path)!r}).read()", **keys)
    group = start_group(tmp_path, spec)
    path.write_text("20000")
    with pytest.raises(InputError, match="weights changed"):
        group.run_and_close(1)
    assert json.loads(next(read_answers(tmp_path / "run")).lines[0])["timeout_ms"] == 1000


@pytest.mark.parametrize("is_standing", [False, True])
def test_change_in_place_is_noticed_live(tmp_path, is_standing):
    write_files(tmp_path, {"project/weights": "1", "run/.keep": ""})
    spec, directory = pin_advisor(tmp_path, 1000, read_paths=["../project"]), tmp_path / "run"
    host = start_advisor_host(spec, directory, is_recorded=not is_standing)
    try:
        asyncio.run(exchange_rounds(directory, 1))
        (tmp_path / "project/weights").write_text("22")
        if is_standing:
            wait_until(lambda: read_status(directory)["state"] == "changed")
    finally:
        if is_standing:
            host.stop()
        else:
            with pytest.raises(InputError, match="weights changed during the run"):
                host.stop()
    assert (directory / "advisor/stderr.log").read_text() == ""


def test_refused_run_leaves_no_result(tmp_path):
    write_files(tmp_path, {"project/weights": "1"})
    spec = replace(pin_advisor(tmp_path, 1000, read_paths=["../project"]), duration_s=3)

    def edit_model(fraction, step):
        if fraction > 0:
            (tmp_path / "project/weights").write_text("22")

    with pytest.raises(InputError, match="weights changed"):
        gact.run_experiment(spec, tmp_path / "run", "sim", False, report_progress=edit_model)
    assert not (tmp_path / "run/advised/manifest.json").exists()


def test_versions_are_recorded_and_those_of_imported_packages_are_pinned(tmp_path):
    files = {
        "library.py": "",
        "My_Library-1.0.dist-info/RECORD": "library.py,,",
        "plotting-2.0.dist-info/RECORD": "plotting.py,,",
    }
    keys, site_directory = create_environment(tmp_path, files)
    write_files(tmp_path, {"advisor/helper.py": "import os, library as other"})
    spec = pin_advisor(tmp_path, "__import__('helper') and 1000", **keys)
    (site_directory / "plotting-2.0.dist-info").rename(site_directory / "plotting-3.0.dist-info")
    assert read_timeout_ms(tmp_path, spec) == 1000
    packages = json.loads((tmp_path / "run/advisor/packages.json").read_text())
    assert packages["versions"] == {"my-library": "1.0", "plotting": "3.0"}
    os.rename(*(site_directory / f"My_Library-{version}.dist-info" for version in (1.0, 1.1)))
    with pytest.raises(InputError, match=r"my-library has version '1\.1'; expected '1\.0'"):
        start_group(tmp_path, spec)
    with pytest.raises(InputError, match=r"my-library has version .* remove advisor\.digest"):
        AdvisorCopier().copy_files(spec.advisor, tmp_path / "other")
    repeated = AdvisorCopier().copy_files(replace(spec.advisor, digest=None), tmp_path / "other")
    assert repeated.digest != spec.advisor.digest
    assert read_timeout_ms(tmp_path, replace(spec, advisor=repeated)) == 1000


@pytest.mark.parametrize("sandbox", [True, False])
@pytest.mark.parametrize("name", ["weights/last", "../shared/last", "{root}/shared/last"])
def test_option_that_names_an_unlisted_file_is_refused(tmp_path, name, sandbox):
    name = name.format(root=tmp_path)
    path = Path(os.path.normpath(tmp_path / "advisor" / name))
    write_files(path.parent, {path.name: "1000"})
    expression = "open(self.options['models'][1]['path']).read()"
    keys = {"options": {"models": ["", {"path": name}], "mode": "absent"}, "sandbox": sandbox}
    with pytest.raises(InputError, match=r"advisor\.options\.models\[1\]\.path = .*advisor\.files"):
        pin_advisor(tmp_path, expression, **keys)
    for listed_name in (name, str(path), str(path.parent), os.path.dirname(name)):
        spec = pin_advisor(tmp_path, expression, files=[listed_name], **keys)
        path.write_text("2000")
        assert read_timeout_ms(tmp_path, spec) == 1000
        path.write_text("1000")


def test_directory_in_an_option_or_an_argument_must_be_listed_or_in_read_paths(tmp_path):
    write_files(tmp_path, {"advisor/checkpoint/weights": "1000"})
    directory = str(tmp_path / "advisor/checkpoint")
    expression = "open(self.options['path'] + '/weights').read()"
    for keys, key in (
        ({"options": {"path": "checkpoint"}}, r"options\.path"),
        ({"options": {"path": "checkpoint"}, "read_paths": [directory]}, r"options\.path"),
        ({"kind": "command", "argv": ["python3", "model.py", "--load=checkpoint"]}, r"argv\[2\]"),
    ):
        with pytest.raises(InputError, match=rf"advisor\.{key} = 'checkpoint'"):
            pin_advisor(tmp_path, expression, **keys)
    for keys in ({"read_paths": ["checkpoint"]}, {"files": ["checkpoint"]}):
        spec = pin_advisor(tmp_path, expression, options={"path": directory}, **keys)
        assert read_timeout_ms(tmp_path, spec) == 1000


def test_interrupted_run_resumes_from_its_copy(tmp_path):
    write_files(tmp_path, {"model.py": MODEL % 1000})
    spec, output = replace(create_spec(tmp_path, **PYTHON), duration_s=3), tmp_path / "output"
    first = gact.run_experiment(spec, output, "sim", control=False)
    (output / "verdict.json").unlink()
    (tmp_path / "plot.py").touch()
    assert gact.run_experiment(spec, output, "sim").trace_digest == first.trace_digest
    assert len(list(output.glob("advisors/*"))) == 1


def test_unconfined_advisor_writes_only_its_own_run(tmp_path):
    write_files(tmp_path, {"advisor/weights": "1000"})
    expression = "[open('weights').read(), open('weights', 'w').write('2000')][0]"
    spec = pin_advisor(tmp_path, expression, files=["weights"], sandbox=False)
    assert [read_timeout_ms(tmp_path, spec) for _ in range(2)] == [1000, 1000]
    assert not list((tmp_path / "run").rglob("weights"))


def test_edited_copy_is_refused_during_a_run_and_before_the_next(tmp_path):
    spec = pin_advisor(tmp_path, 1000)
    group = start_group(tmp_path, spec)
    Path(spec.advisor.directory, "model.py").write_text(MODEL % 20000)
    with pytest.raises(InputError, match=r"model\.py changed during the run"):
        group.run_and_close(1)
    with pytest.raises(InputError, match="must not be edited"):
        start_group(tmp_path, spec)


@pytest.mark.parametrize("sandbox", [True, False])
def test_separator_in_the_output_directory(tmp_path, monkeypatch, sandbox):
    write_files(tmp_path, {"project/library.py": "VALUE = 1000", "advisor/model.py": ""})
    keys = install_project(tmp_path, monkeypatch, "pth") | {"sandbox": sandbox}
    spec = pin_advisor(tmp_path, "__import__('library').VALUE", **keys)
    spec = replace(spec, advisor=AdvisorCopier().copy_files(spec.advisor, tmp_path / "02:00"))
    write_files(tmp_path, {"project/library.py": "VALUE = 2000"})
    assert read_timeout_ms(tmp_path / "02:00", spec) == 1000


@pytest.mark.parametrize("changed_name", ["bin/lab-advisor", "lib/model.so"])
@pytest.mark.parametrize(
    "argv",
    [["lab-advisor"], ["../build/bin/lab-advisor"], ["env", "lab-advisor"], ["sh", "start.sh"]],
)
def test_installed_program_is_pinned(tmp_path, monkeypatch, argv, changed_name):
    files = {"bin/lab-advisor": "#!/bin/sh\necho 1", "lib/model.so": "1"}
    write_files(tmp_path / "build", files)
    write_files(tmp_path, {"advisor/start.sh": "cd . && exec lab-advisor"})
    (tmp_path / "build/bin/lab-advisor").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path / "build/bin"), prepend=os.pathsep)
    spec = pin_advisor(tmp_path, 1000, kind="command", argv=argv, sandbox=len(argv) == 1)
    assert AdvisorCopier().compute_digest(spec.advisor) == spec.advisor.digest
    (tmp_path / "build" / changed_name).write_text(files[changed_name] + "2")
    with pytest.raises(InputError, match=r"changed.*advisor\.digest"):
        AdvisorCopier().compute_digest(spec.advisor)


@pytest.mark.parametrize(
    ("arguments", "source"),
    [
        (["-m", "library.main"], ""),
        (["-umlibrary"], ""),
        (["-c", "import library"], ""),
        (["start.py"], "\ufeffimport library"),
        (["start.py"], "try: import library\nfinally: pass"),
        (["start.py"], "importlib.import_module('library.main')"),
    ],
)
def test_loaded_package_and_its_requirements_are_pinned(tmp_path, arguments, source):
    files = {
        "library-1.0.dist-info/RECORD": "library/main.py,,",
        "library-1.0.dist-info/METADATA": "Requires-Dist: Lab_Core>1\nRequires-Dist: a;extra=='a'",
        "lab_core-2.0.dist-info/RECORD": "core.py,sha256=first,1",
        "lab_core-2.0.dist-info/direct_url.json": "{}",
        "a-1.0.dist-info/RECORD": "",
    }
    keys, site_directory = create_environment(tmp_path, files)
    write_files(tmp_path, {"advisor/start.py": source})
    spec = pin_advisor(tmp_path, 1000, kind="command", argv=[keys["python"], *arguments])
    versions = read_index(get_copy_root(spec.advisor)).package_versions
    assert versions == {"lab-core": "2.0", "library": "1.0"}
    write_files(site_directory, {"lab_core-2.0.dist-info/RECORD": "core.py,sha256=second,1"})
    with pytest.raises(InputError, match="lab-core was reinstalled"):
        AdvisorCopier().compute_digest(spec.advisor)


def test_each_swept_module_is_copied(tmp_path):
    write_files(tmp_path, dict.fromkeys(("model.py", "small/policy.py", "large/policy.py"), ""))
    copier = AdvisorCopier()
    for name in ("small", "large"):
        spec = create_spec(tmp_path, **PYTHON, options={"module": f"{name}.policy"})
        copy = copier.copy_files(spec.advisor, tmp_path / "output")
        assert Path(copy.directory, name, "policy.py").exists()


def test_options_may_exceed_an_environment_variable(tmp_path):
    options = {"weights": [0.123456789] * 20_000}
    spec = pin_advisor(tmp_path, "len(self.options['weights'])", options=options)
    assert read_timeout_ms(tmp_path, spec) == 20_000


@pytest.mark.parametrize("sandbox", [True, False])
def test_directories_need_not_be_utf_8(tmp_path, sandbox):
    root = tmp_path / os.fsdecode(b"r\xe9sultats")
    write_files(root, {"model.py": MODEL % "open(self.options['path']).read()"})
    write_files(tmp_path, {"weights": "1000"})
    keys = {"files": [f"{tmp_path}/weights"], "options": {"path": f"{tmp_path}/weights"}}
    table = {"duration_s": 2, "advisor": PYTHON | keys | {"sandbox": sandbox}}
    spec = build_experiment(table, base_directory=root)
    for name in ("first", "second"):
        verdict = gact.run_experiment(spec, root / name, "sim", control=False)
        assert verdict.advisor["state"] == "ok" and verdict.advisor["hint_count"]
        spec = gact.load_experiment(root / name / "experiment.toml")


@pytest.mark.parametrize("changed_name", ["library.py", "../../../share/weights"])
def test_content_of_a_package_from_a_directory_is_pinned(tmp_path, changed_name):
    files = dict.fromkeys(("library.py", "../../../share/weights", "shared/own.py"), "1")
    metadata = {
        "library-1.0.dist-info/RECORD": "".join(f"{name},sha256=a,1\n" for name in files),
        "library-1.0.dist-info/direct_url.json": "{}",
    }
    keys, site_directory = create_environment(tmp_path, files | metadata)
    spec = pin_advisor(tmp_path, "__import__('library')", **keys)
    write_files(site_directory, {"shared/of_another_package.py": ""})
    assert AdvisorCopier().compute_digest(spec.advisor) == spec.advisor.digest
    write_files(site_directory, {changed_name: "2"})
    with pytest.raises(InputError, match="library was reinstalled"):
        AdvisorCopier().compute_digest(spec.advisor)


def test_requested_extras_and_egg_info_requirements_are_pinned(tmp_path):
    files = {
        "library-1.0.egg-info/top_level.txt": "library",
        "library-1.0.egg-info/PKG-INFO": "Name: library",
        "library-1.0.egg-info/requires.txt": "core[fast_gpu]>1\n\n[plots]\nb",
        "core-1.0.dist-info/METADATA": "Requires-Dist: a; extra == 'fast-gpu'",
        "a-1.0.dist-info/RECORD": "",
        "b-1.0.dist-info/RECORD": "",
    }
    spec = pin_advisor(tmp_path, "__import__('library')", **create_environment(tmp_path, files)[0])
    versions = read_index(get_copy_root(spec.advisor)).package_versions
    assert versions.keys() == {"library", "core", "a"}


@pytest.mark.parametrize(
    "script",
    ["A=1 lab-advisor", "exec stdbuf -oL lab-advisor", "if true; then lab-advisor; fi", None],
)
def test_program_after_a_prefix_or_in_an_override_is_pinned(tmp_path, monkeypatch, script):
    write_files(tmp_path, {"build/bin/lab-advisor": "1", "advisor/start.sh": script or ""})
    (tmp_path / "build/bin/lab-advisor").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path / "build/bin"), prepend=os.pathsep)
    advisor = pin_advisor(tmp_path, 1000, kind="command", argv=["sh", "start.sh"]).advisor
    if script is None:
        advisor = AdvisorCopier().copy_files(replace(advisor, argv=("lab-advisor",)), tmp_path)
    assert AdvisorCopier().compute_digest(advisor) == advisor.digest
    (tmp_path / "build/bin/lab-advisor").write_text("2")
    with pytest.raises(InputError, match="lab-advisor has changed"):
        AdvisorCopier().compute_digest(advisor)


@pytest.mark.parametrize("expression", ["'{}/weights'", "'{}' + '/weights'"])
def test_original_that_an_unconfined_advisor_opens_is_pinned(tmp_path, expression):
    write_files(tmp_path, {"data/weights": "1000"})
    expression = f"open({expression.format(tmp_path / 'data')}).read()"
    spec = pin_advisor(tmp_path, expression, files=["../data/weights"], sandbox=False)
    assert read_timeout_ms(tmp_path, spec) == 1000
    write_files(tmp_path, {"data/weights": "2000"})
    with pytest.raises(InputError, match="weights are not those that were pinned"):
        start_group(tmp_path, spec)


def test_unconfined_advisor_may_have_added_files_to_a_copy_of_format_2(tmp_path):
    spec = pin_advisor(tmp_path, 1000, sandbox=False)
    root = get_copy_root(spec.advisor)
    table = json.loads((root / "copy.json").read_text())
    del table["has_complete_fingerprints"]
    (root / "copy.json").write_text(json.dumps(table | {"format_version": 2}))
    Path(spec.advisor.directory, "advisor.log").touch()
    assert read_timeout_ms(tmp_path, spec) == 1000
    Path(spec.advisor.directory, "model.py").write_text(MODEL % 2000)
    with pytest.raises(InputError, match="must not be edited"):
        start_group(tmp_path, spec)


def test_working_copy_with_a_read_only_directory_is_removed(tmp_path):
    root = get_copy_root(pin_advisor(tmp_path, 1000).advisor)
    code = f"""
from pathlib import Path
from gact.advisors.hosting.copies import AdvisorSpec, create_working_copy
with create_working_copy(AdvisorSpec(), Path({str(root)!r}), Path("working-copy")):
    Path("working-copy/files/link").symlink_to({str(root)!r})
    Path("working-copy/files").chmod(0o500)
"""
    mode = root.stat().st_mode
    # Root ignores modes unless it drops this capability.
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    subprocess.run([*prefix, sys.executable, "-c", code], cwd=tmp_path, check=True)
    assert not (tmp_path / "working-copy").exists() and root.stat().st_mode == mode


def test_context_with_non_ascii_text_stays_in_the_variable(tmp_path):
    expression = "'GACT_ADVISOR_CONTEXT_FILE' in open('/proc/self/environ').read()"
    spec = pin_advisor(tmp_path, expression, options={"prompt": "\u044f" * 25_000}, sandbox=False)
    assert read_timeout_ms(tmp_path, spec) == 0


def test_link_in_read_paths_may_lead_to_a_parent_of_the_output(tmp_path):
    files = ("data/weights", "results/old/manifest.json", "results/old/trace", "results/old/model")
    write_files(tmp_path, dict.fromkeys(files, "1"))
    (tmp_path / "data/all").symlink_to(tmp_path / "results")
    (tmp_path / "data/best").symlink_to(tmp_path / "results/old")
    spec = replace(pin_advisor(tmp_path, 1000, read_paths=["../data"]), duration_s=2)
    verdict = gact.run_experiment(spec, tmp_path / "results/new", "sim", control=False)
    assert verdict.advisor["state"] == "ok"
    write_files(tmp_path, {"results/old/model": "2"})
    with pytest.raises(InputError, match="not those that were pinned"):
        start_group(tmp_path, spec)


def test_package_in_an_override_is_pinned(tmp_path):
    keys, _ = create_environment(tmp_path, {"library-1.0.dist-info/RECORD": "library.py,,"})
    advisor = pin_advisor(tmp_path, 1000, kind="command", argv=[keys["python"], "model.py"]).advisor
    advisor = replace(advisor, argv=(keys["python"], "-m", "library"))
    advisor = AdvisorCopier().copy_files(advisor, tmp_path)
    assert read_index(get_copy_root(advisor)).package_versions == {"library": "1.0"}
    assert AdvisorCopier().compute_digest(advisor) == advisor.digest


@pytest.mark.parametrize(
    "override",
    [
        ["other.py"],
        ["-m", "other"],
        ["-c", "import library"],
        {"kind": "python", "target": "other.py:Model"},
        {"options": {"module": "library"}},
    ],
)
def test_imports_of_an_overridden_entry_point_are_pinned(tmp_path, override):
    keys, site_directory = create_environment(
        tmp_path, {"library-1.0.dist-info/RECORD": "library.py,,"}
    )
    write_files(tmp_path, {"advisor/other.py": "import library"})
    advisor = pin_advisor(tmp_path, 1000, kind="command", argv=[keys["python"], "model.py"]).advisor
    assert not read_index(get_copy_root(advisor)).package_versions
    if isinstance(override, list):
        override = {"argv": (keys["python"], *override)}
    advisor = AdvisorCopier().copy_files(
        replace(advisor, python=keys["python"], **override), tmp_path
    )
    assert AdvisorCopier().compute_digest(advisor) == advisor.digest
    (site_directory / "library-1.0.dist-info").rename(site_directory / "library-2.0.dist-info")
    with pytest.raises(InputError, match="library has version"):
        AdvisorCopier().compute_digest(advisor)


def test_libraries_of_a_program_in_an_override_are_pinned(tmp_path, monkeypatch):
    write_files(tmp_path, {"build/bin/lab-advisor": "1", "build/lib/model.so": "1"})
    (tmp_path / "build/bin/lab-advisor").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path / "build/bin"), prepend=os.pathsep)
    advisor = replace(pin_advisor(tmp_path, 1000).advisor, kind="command", argv=("lab-advisor",))
    advisor = AdvisorCopier().copy_files(advisor, tmp_path / "second")
    assert AdvisorCopier().compute_digest(advisor) == advisor.digest
    write_files(tmp_path, {"build/lib/model.so": "2"})
    with pytest.raises(InputError, match=r"model\.so have changed"):
        AdvisorCopier().compute_digest(advisor)


def test_override_that_imports_an_uncopied_editable_module_is_refused(tmp_path):
    write_files(tmp_path, {"project/lab.py": ""})
    advisor = pin_advisor(tmp_path, 1000).advisor
    keys, _ = create_environment(tmp_path, {"lab.pth": str(tmp_path / "project")})
    advisor = replace(advisor, kind="command", argv=(keys["python"], "-m", "lab"))
    with pytest.raises(InputError, match=r"lab\.py, .* set advisor\.directory"):
        AdvisorCopier().compute_digest(advisor)


def test_copy_that_was_replaced_with_its_index_does_not_start(tmp_path):
    spec = pin_advisor(tmp_path, 1000)
    other_root = get_copy_root(pin_advisor(tmp_path, 2000).advisor)
    shutil.copytree(other_root, get_copy_root(spec.advisor), dirs_exist_ok=True)
    with pytest.raises(InputError, match="holds another advisor"):
        start_group(tmp_path, spec)


@pytest.mark.parametrize("name", ["lab.pth", "lab.egg-link"])
def test_editable_module_is_copied_if_its_path_file_has_its_name(tmp_path, name):
    write_files(tmp_path, {"project/lab.py": "TIMEOUT_MS = 1000"})
    keys, _ = create_environment(tmp_path, dict.fromkeys((name, "a.pth"), f"{tmp_path}/project"))
    spec = pin_advisor(tmp_path, "__import__('lab').TIMEOUT_MS", sandbox=False, **keys)
    write_files(tmp_path, {"project/lab.py": "TIMEOUT_MS = 2000"})
    assert read_timeout_ms(tmp_path, spec) == 1000


def test_intact_copy_of_format_2_is_not_rewritten_below_its_advisor(tmp_path):
    path = get_copy_root(pin_advisor(tmp_path, 1000).advisor) / "copy.json"
    table = json.loads(path.read_text()) | {"format_version": 2}
    del table["has_complete_fingerprints"]
    path.write_text(json.dumps(table))
    assert read_timeout_ms(tmp_path, pin_advisor(tmp_path, 1000)) == 1000
    assert json.loads(path.read_text()) == table


def test_copy_of_a_disabled_advisor_moves_with_its_directory(tmp_path):
    spec = pin_advisor(tmp_path, 1000)
    directory = (tmp_path / "output").rename(tmp_path / "moved")
    advisor = rebase_copy(replace(spec.advisor, kind="none"), directory)
    assert read_timeout_ms(tmp_path, replace(spec, advisor=replace(advisor, kind="python"))) == 1000
