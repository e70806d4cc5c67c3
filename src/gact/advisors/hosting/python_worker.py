"""Adapts a Python advisor to the protocol of command advisors: `python_worker.py FILE:CLASS`.

It runs as a script under the advisor's interpreter, which need not have gact installed.
"""

from __future__ import annotations

import gc
import importlib.util
import json
import os
import sys
from pathlib import Path
from types import ModuleType

_READ_BYTES = 1 << 18


def import_file(name: str, path: Path) -> ModuleType:
    module_spec = importlib.util.spec_from_file_location(name, path)
    if module_spec is None or module_spec.loader is None:
        raise ImportError(f"{path} is not a Python file")
    module = sys.modules[name] = importlib.util.module_from_spec(module_spec)
    module_spec.loader.exec_module(module)
    return module


def serve_advisor(target: str) -> None:
    # The advisor's own output goes to standard error, so that it cannot be taken for a hint.
    output = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    file_name, _, class_name = target.rpartition(":")
    path, worker_path = Path(file_name).resolve(), Path(__file__).resolve()
    sys.path[:] = [
        str(path.parent),
        *(item for item in sys.path if item != str(worker_path.parent)),
    ]
    import_file("gact", worker_path.parents[2] / "__init__.py")
    from gact.advisors.conversion import (
        decode_context,
        decode_json,
        encode_answer,
        wrap_observation,
    )
    from gact.advisors.hosting.startup.sitecustomize import seed_generators

    context = decode_context(
        os.environ.get("GACT_ADVISOR_CONTEXT")
        or Path(os.environ["GACT_ADVISOR_CONTEXT_FILE"]).read_text("utf-8")
    )
    seed_generators(context.seed)
    module_name = "gact_advisor" if path.stem in sys.modules else path.stem
    advisor = getattr(import_file(module_name, path), class_name)()
    advisor.setup(context)
    version = getattr(advisor, "version", None)
    ready = {"ready": True, "version": version if isinstance(version, (str, int)) else None}
    output.write(json.dumps(ready).encode() + b"\n")
    output.flush()
    for line in os.fdopen(0, "rb", _READ_BYTES, closefd=False):
        # The new lists would trigger collections before the previous observation's are freed.
        was_collector_enabled = gc.isenabled()
        gc.disable()
        observation = wrap_observation(decode_json(line))
        if was_collector_enabled:
            gc.enable()
        call_id, round_number = observation.call_id, observation.round
        output.write(encode_answer(call_id, advisor.advise(observation), round_number) + b"\n")
        output.flush()


if __name__ == "__main__":
    serve_advisor(sys.argv[1])
