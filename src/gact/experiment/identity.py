"""The digest of the inputs that determine an experiment's results, other than the code."""

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from gact.spec.experiment import ExperimentSpec, Runtime


def compute_input_digest(spec: ExperimentSpec, runtime: Runtime, advisor_digest: str = "") -> str:
    """`advisor_digest` covers the advisor's files, so the directory that holds them is omitted."""
    relocated = replace(spec, advisor=replace(spec.advisor, directory=".", digest=None))
    inputs = (runtime, relocated, advisor_digest)
    return blake3(msgspec.json.encode(inputs, order="deterministic")).hexdigest()


def can_repeat_run(spec: ExperimentSpec) -> bool:
    """Whether a further simulation has no side effect, and gives an equally valid result."""
    advisor = spec.advisor
    is_isolated = advisor.is_isolated and advisor.is_repeatable is not False
    return is_isolated and advisor.latency != "measured"
