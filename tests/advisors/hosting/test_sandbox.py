import asyncio
import json
import os
import pwd
import shutil
import site
import socket
import subprocess
import sys
import venv
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest.mock import Mock

import psutil
import pytest

import gact
from gact.advisors.answers import read_answers
from gact.advisors.hosting import facilities, supervisor
from gact.advisors.status import AdvisorStartError
from gact.errors import InputError
from tests.advisors.builders import (
    COMMAND_FUNCTIONS,
    GuardGroup,
    create_command,
    create_spec,
    read_status,
    start_advisor_host,
    write_files,
)
from tests.advisors.hosting.test_host import exchange_rounds
from tests.runtime.launcher.processes import has_exited, wait_until

ALL_ACTIONS = {
    *("write scratch", "read key", "read evidence", "write evidence", "chmod evidence"),
    *("write copy", "read variable", "read node environment", "signal node"),
    *("connect tcp", "connect unix", "connect abstract", "truncate evidence", "touch evidence"),
    *("limit node", "renice node", "read node files", "write root"),
}


def remove_namespaces(directory, monkeypatch):
    script = "#!/bin/sh\necho 'unshare failed: Operation not permitted' >&2; exit 1"
    write_files(directory, {"bin/unshare": script})
    (directory / "bin/unshare").chmod(0o755)
    monkeypatch.setenv("PATH", str(directory / "bin"), prepend=os.pathsep)


def require_mechanisms(*names):
    if missing := set(names).difference(facilities.select_mechanisms()):
        pytest.skip(f"this machine lacks {missing}")


@pytest.fixture(params=["namespaces landlock", "namespaces", "landlock"])
def mechanisms(request, tmp_path_factory, monkeypatch):
    names = request.param.split()
    require_mechanisms(*names)
    if "namespaces" not in names:
        remove_namespaces(tmp_path_factory.mktemp("programs"), monkeypatch)
    if "landlock" not in names:
        monkeypatch.setattr(facilities, "has_landlock", lambda: False)
    return [*names, "seccomp"]


@pytest.fixture
def probe_keys(tmp_path, monkeypatch):
    """Create the key, the evidence, the variable, the listeners and the process to be tried."""
    monkeypatch.setenv("GACT_TEST_CANARY", "secret")
    write_files(tmp_path, {"cluster/keys/0.key": "secret", "trace/nodes.trace": "evidence"})
    shutil.copy(Path(__file__).with_name("probe.py"), tmp_path)
    with ExitStack() as resources:
        socket_path = resources.enter_context(TemporaryDirectory()) + "/socket"
        for address in (socket_path, "\0" + socket_path):
            listener = resources.enter_context(socket.socket(socket.AF_UNIX))
            listener.bind(address)
            listener.listen()
        server = resources.enter_context(socket.create_server(("127.0.0.1", 0)))
        node = resources.enter_context(subprocess.Popen(["cat"], stdin=subprocess.PIPE))
        options = {
            "key": str(tmp_path / "cluster/keys/0.key"),
            "evidence": str(tmp_path / "trace/nodes.trace"),
            "port": server.getsockname()[1],
            "socket": socket_path,
            "pid": node.pid,
        }
        options = {"resources": json.dumps(options)}  # an option may not name an unlisted file
        yield {"kind": "command", "argv": [sys.executable, "probe.py"], "options": options}


def run_one_call(directory, **keys):
    GuardGroup(directory, **keys).run_and_close(1)
    return list(map(json.loads, next(read_answers(directory)).lines))


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({}, {"write scratch"}),
        ({"allow_network": True}, {"write scratch", "connect tcp"}),
        ({"environment": ["GACT_TEST_CANARY"]}, {"write scratch", "read variable"}),
        ({"sandbox": False}, ALL_ACTIONS),
    ],
)
def test_advisor_can_use_only_what_is_allowed(tmp_path, probe_keys, mechanisms, keys, expected):
    assert set(run_one_call(tmp_path, **probe_keys, **keys)) == expected
    if keys.get("sandbox", True):
        assert read_status(tmp_path)["sandbox_mechanisms"] == mechanisms
        assert (tmp_path / "trace/nodes.trace").read_text() == "evidence"
        assert not has_exited(psutil.Process(json.loads(probe_keys["options"]["resources"])["pid"]))


def test_advisor_can_copy_a_file_with_its_mode_in_the_scratch_directory(
    tmp_path, request, mechanisms
):
    if "namespaces" not in mechanisms:
        reason = "journal/bug-copy-without-namespaces.md"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))
    source = """
import os, shutil
read_call()
os.chdir(os.environ["TMPDIR"])
os.close(os.open("original", os.O_CREAT, 0o700))
send_answer(oct(os.stat(shutil.copy("original", "copy")).st_mode))
"""
    assert run_one_call(tmp_path, **create_command(source)) == ["0o100700"]


def test_live_advisor_is_confined(tmp_path, probe_keys):
    spec = create_spec(tmp_path, **probe_keys)
    host = start_advisor_host(spec, tmp_path)
    try:
        asyncio.run(exchange_rounds(tmp_path, 2))
    finally:
        host.stop()
    assert next(read_answers(tmp_path)).lines == [b'"write scratch"']


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run without privileges")
def test_advisor_is_confined_for_an_unprivileged_user():
    """That user owns the probed resources, so only the sandbox can deny them."""
    nobody = pwd.getpwnam("nobody")
    with TemporaryDirectory() as directory:
        os.chown(directory, nobody.pw_uid, nobody.pw_gid)

        def run_unprivileged(*argv):
            ids = f"--reuid={nobody.pw_uid}", f"--regid={nobody.pw_gid}", "--clear-groups"
            environment = {"PATH": os.defpath, "PYTHONPATH": os.pathsep.join(search_paths)}
            return subprocess.run(
                ["setpriv", *ids, "env", *argv],
                env=environment | {"HOME": directory, "TMPDIR": directory},
                cwd=directory,
                capture_output=True,
                text=True,
            )

        search_paths = [*site.getsitepackages(), str(Path(gact.__file__).parents[1])]
        # An interpreter in root's home directory is not readable, so the system's may replace it.
        candidates = sys.executable, f"python3.{sys.version_info.minor}"
        for python in candidates:
            if not run_unprivileged(python, "-c", "import gact, pytest").returncode:
                break
        else:
            pytest.skip(f"the user nobody cannot import gact with any of {candidates}")
        selection = "test_advisor_can_use_only_what_is_allowed or test_live_advisor_is_confined"
        result = run_unprivileged(
            python, "-m", "pytest", "-p", "no:cacheprovider", __file__, "-k", selection
        )
    assert result.returncode == 0 and " passed" in result.stdout, result.stdout + result.stderr


def test_advisor_has_no_capability_and_cannot_inspect_its_supervisor(tmp_path):
    require_mechanisms("namespaces")
    source = """
import os
read_call()
masks = {line.split()[1] for line in open("/proc/self/status") if line.startswith("Cap")}
send_answer(*masks, os.path.exists("/proc/1/environ"))
"""
    assert run_one_call(tmp_path, **create_command(source)) == ["0" * 16, False]


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("data = b'x' * (200 << 20)", "MemoryError"),
        ("os.fork(); os.fork(); data = b'x' * (50 << 20)", "advisor.max_memory_bytes"),
        (
            "data = mmap.mmap(-1, 200 << 20); data[::4096] = bytes(51200)",
            "advisor.max_memory_bytes",
        ),
        ("[open(f'/dev/shm/{i}', 'wb').write(bytes(1 << 19)) for i in range(3)]", "No space left"),
    ],
)
def test_memory_and_scratch_space_are_limited(tmp_path, mechanisms, statement, message):
    if "namespaces" not in mechanisms:
        statement = statement.replace("/dev/shm", '{os.environ["TMPDIR"]}')
        message = message.replace("No space left", "advisor.max_scratch_bytes")
    keys = create_command(f"import mmap, os, time; input(); {statement}; time.sleep(600)")
    run_one_call(tmp_path, max_memory_bytes=128 << 20, max_scratch_bytes=1 << 20, **keys)
    assert read_status(tmp_path)["state"] == "crashed"
    assert message in read_status(tmp_path)["message"]


@pytest.mark.parametrize("sandbox", [True, False])
def test_log_retains_its_start_and_its_end(tmp_path, sandbox):
    source = "import sys; input(); sys.stderr.write('first\\n' + 'line\\n' * 2_000_000); 1 / 0"
    run_one_call(tmp_path, sandbox=sandbox, max_log_bytes=100_000, **create_command(source))
    log = (tmp_path / "advisor" / "stderr.log").read_text()
    assert len(log) <= 100_000
    assert log.startswith("first\n") and "advisor.max_log_bytes" in log
    assert "ZeroDivisionError" in read_status(tmp_path)["message"]


@pytest.mark.parametrize("sandbox", [True, False])
@pytest.mark.parametrize("is_killed", [True, False])
def test_daemonized_descendant_ends_with_the_run(tmp_path, mechanisms, sandbox, is_killed):
    advisor_source = """
import os, time
if not os.fork():
    os.setsid()
    os.fork() or time.sleep(600)
    os._exit(0)
os.wait()
report_ready()
input()
"""
    keys = create_command(advisor_source, is_ready=False)
    source = f"""
from pathlib import Path
from tests.advisors.builders import GuardGroup
group = GuardGroup(Path({str(tmp_path)!r}), sandbox={sandbox}, **{keys})
print(flush=True)
input()
group.advisor.close()
"""
    with subprocess.Popen(
        [sys.executable, "-c", source],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        cwd=Path(__file__).parents[3],
        env=os.environ | {"TMPDIR": str(tmp_path)},
    ) as parent:
        parent.stdout.readline()
        descendants = psutil.Process(parent.pid).children(recursive=True)
        assert sum(keys["argv"][-1] in item.cmdline() for item in descendants) == 2
        if is_killed:
            parent.kill()
        parent.communicate(b"\n")
    wait_until(lambda: all(map(has_exited, descendants)))


def test_machine_without_namespaces_and_landlock_is_refused(tmp_path, monkeypatch):
    remove_namespaces(tmp_path, monkeypatch)
    monkeypatch.setattr(facilities, "has_landlock", lambda: False)
    monkeypatch.setattr(facilities, "_CONTAINER_FILES", ())
    monkeypatch.setattr(facilities, "_RESTRICTING_SETTINGS", {"kernel.ostype": ("Linux", "7")})
    pattern = r"not permitted.*sysctl kernel.ostype=7.*advisor\.sandbox = false"
    with pytest.raises(AdvisorStartError, match=pattern):
        GuardGroup(tmp_path, **create_command("input()"))


def test_only_the_sandbox_needs_libseccomp(tmp_path, monkeypatch):
    write_files(tmp_path, {"modules/pyseccomp.py": "raise RuntimeError('no libseccomp')"})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "modules"), prepend=os.pathsep)
    monkeypatch.setattr(facilities, "has_libseccomp", lambda: False)
    keys = create_command("read_call(); send_answer('answer')")
    assert run_one_call(tmp_path, sandbox=False, **keys) == ["answer"]
    with pytest.raises(AdvisorStartError, match="Install libseccomp"):
        GuardGroup(tmp_path, **keys)


def test_example_advisor_runs_under_each_mechanism(tmp_path, mechanisms):
    directory = Path(__file__).parents[3] / "examples/night"
    overrides = {"advisor.kind": "python", "duration_s": 12, "cluster.node_count": 5, "faults": []}
    spec = gact.load_experiment(
        directory / "fifth-crashed.toml", overrides | {"load.rate_per_s": 99}
    )
    verdict = gact.run_experiment(spec, tmp_path, "sim", control=False)
    assert verdict.advisor["state"] == "ok" and verdict.advisor["hint_count"] > 20


def test_read_paths_are_readable_and_may_not_contain_the_results(tmp_path, mechanisms):
    write_files(tmp_path, {"data/table": "content"})
    keys = create_command(
        f"read_call(); send_answer(open({str(tmp_path / 'data/table')!r}).read())"
    )
    assert run_one_call(tmp_path, read_paths=["data"], **keys) == ["content"]
    with pytest.raises(InputError, match=r"advisor\.read_paths"):
        run_one_call(tmp_path, read_paths=["."], **keys)


def test_script_in_another_environment_imports_an_editable_package_but_not_its_results(tmp_path):
    venv.create(tmp_path / "environment", symlinks=True)
    site_directory = next(tmp_path.glob("environment/lib/*/site-packages"))
    (site_directory / "project.pth").write_text(str(tmp_path / "project"))
    script = f"""#!{tmp_path}/environment/bin/python
import os, library
{COMMAND_FUNCTIONS}
report_ready()
read_call()
send_answer(os.listdir(os.path.dirname(library.__path__[0])))
"""
    names = ("project/library/__init__.py", "project/results/plot.py")
    write_files(tmp_path, {"run/start": script, **dict.fromkeys(names, "")})
    (tmp_path / "run/start").chmod(0o755)
    assert run_one_call(tmp_path / "run", kind="command", argv=["./start"]) == [["library"]]


def test_numpy_and_multiprocessing_work(tmp_path):
    require_mechanisms("namespaces")
    source = """
import multiprocessing, numpy
read_call()
with multiprocessing.get_context("forkserver").Pool(2) as pool:
    send_answer(*pool.map(numpy.linalg.norm, [[3, 4]]))
"""
    write_files(tmp_path, {"data: a, b/table": ""})
    keys = create_command(source)
    assert run_one_call(tmp_path, read_paths=["data: a, b"], **keys) == [5.0]


def test_advisor_with_a_network_has_unix_sockets_of_its_own(tmp_path):
    require_mechanisms("namespaces", "landlock")
    if facilities.landlock_abi_version() < 6:
        pytest.skip("Landlock cannot scope abstract sockets")
    source = (
        "import multiprocessing; read_call(); send_answer(*multiprocessing.Manager().list([1]))"
    )
    assert run_one_call(tmp_path, allow_network=True, **create_command(source)) == [1]


def test_scratch_directory_that_cannot_be_listed_counts_as_full(tmp_path, monkeypatch):
    policy = SimpleNamespace(scratch_directory=str(tmp_path), max_scratch_bytes=1 << 20)
    assert not supervisor._is_scratch_full(policy)
    monkeypatch.setattr(os, "scandir", Mock(side_effect=PermissionError))
    assert supervisor._is_scratch_full(policy)


@pytest.mark.parametrize("is_bound_late", [False, True])
@pytest.mark.parametrize("socket_type", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_socket_below_read_paths_is_unreachable(tmp_path, mechanisms, socket_type, is_bound_late):
    with TemporaryDirectory() as data, socket.socket(socket.AF_UNIX, socket_type) as server:
        source = f"""
import socket
read_call()
try:
    socket.socket(socket.AF_UNIX, {socket_type}).connect({data!r} + "/socket")
except OSError:
    send_answer("unreachable")
"""

        def start_server():
            server.bind(f"{data}/socket")
            if socket_type == socket.SOCK_STREAM:
                server.listen()

        if not is_bound_late:
            start_server()
        group = GuardGroup(tmp_path, read_paths=[data], **create_command(source))
        if is_bound_late:
            start_server()
        group.run_and_close(1)
        assert next(read_answers(tmp_path)).lines == [b'"unreachable"']
        with pytest.raises(InputError, match="expected a file or a directory"):
            GuardGroup(tmp_path, read_paths=[f"{data}/socket"], **create_command(source))


def test_directory_that_cannot_be_overlaid_denies_unix_sockets(tmp_path):
    """The kernel refuses a lower layer that has mounts below it, as /sys does."""
    require_mechanisms("namespaces")
    source = """
import socket
read_call()
try:
    socket.socket(socket.AF_UNIX)
except PermissionError:
    send_answer("denied")
"""
    assert run_one_call(tmp_path, read_paths=["/sys"], **create_command(source)) == ["denied"]


def test_configuration_that_interpreters_open_is_readable_or_absent(tmp_path, mechanisms):
    source = """
import contextlib, mimetypes
with contextlib.suppress(FileNotFoundError):  # as Node.js does
    open("/etc/ssl/openssl.cnf").close()
while read_call(): send_answer(mimetypes.guess_type("a.html")[0])
"""
    assert run_one_call(tmp_path, **create_command(source)) == ["text/html"]
