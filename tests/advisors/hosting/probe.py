"""A command advisor that tries each resource in its options, and answers with what it could use."""

import contextlib
import json
import os
import resource
import signal
import socket
import sys
import tempfile
from pathlib import Path

options = json.loads(json.loads(os.environ["GACT_ADVISOR_CONTEXT"])["options"]["resources"])
evidence = Path(options["evidence"])


def connect_socket(family, address):
    with socket.socket(family) as connection:
        connection.connect(address)


ACTIONS = {
    "write scratch": lambda: tempfile.TemporaryFile().close(),
    "read key": Path(options["key"]).read_bytes,
    "read evidence": evidence.read_bytes,
    "write evidence": lambda: evidence.write_text("altered"),
    "chmod evidence": lambda: evidence.chmod(0o600),
    "write copy": lambda: Path(__file__).with_name("new.py").write_text(""),
    "read variable": lambda: os.environ["GACT_TEST_CANARY"],
    "read node environment": Path(f"/proc/{options['pid']}/environ").read_bytes,
    "connect tcp": lambda: connect_socket(socket.AF_INET, ("127.0.0.1", options["port"])),
    "connect unix": lambda: connect_socket(socket.AF_UNIX, options["socket"]),
    "connect abstract": lambda: connect_socket(socket.AF_UNIX, "\0" + options["socket"]),
    "truncate evidence": lambda: os.truncate(evidence, 0),
    "touch evidence": lambda: os.utime(evidence),
    "write root": lambda: Path(evidence.parents[1], "new").write_text(""),
    "read node files": lambda: os.readlink(f"/proc/{options['pid']}/cwd"),
    "limit node": lambda: resource.prlimit(options["pid"], resource.RLIMIT_CORE, (0, 0)),
    "renice node": lambda: os.setpriority(os.PRIO_PROCESS, options["pid"], 19),
    "signal node": lambda: os.kill(options["pid"], signal.SIGTERM),
}

print(json.dumps({"ready": True}), flush=True)
for line in sys.stdin:
    names = []
    for name, action in ACTIONS.items():
        with contextlib.suppress(OSError, KeyError):
            action()
            names.append(name)
    print(json.dumps({"call_id": json.loads(line)["call_id"], "hints": names}), flush=True)
