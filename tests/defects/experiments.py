"""Parts of the experiment tables in which defects are injected."""

LIGHT = {"duration_s": 20, "load": {"rate_per_s": 100, "session_count": 2, "key_count": 10}}


def script_advice(*phases):
    return {"advisor": {"kind": "scripted", "phases": list(phases)}}


def inject_fault(kind, nodes, window_s=(5.1, 9), **parameters):
    return {"faults": [{"kind": kind, "nodes": nodes, "window_s": list(window_s), **parameters}]}
