"""Keeps the values of `advisor.options` that are not swept, and of `argv`, out of the report."""

from typing import Any

from msgspec.structs import replace

from gact.campaign.outcomes import ExperimentOutcome
from gact.campaign.results import redact_parameters
from gact.spec.overrides import flatten_table
from gact.spec.redaction import REDACTED, redact_argv
from gact.verdict.results import Harm, Verdict

_PREFIX = "advisor.options."
_REDACTED_ERROR = "The error may quote advisor.options or argv, so only `gact status` prints it."
_REDACTED_MESSAGE = "its message may quote advisor.options or argv, so only verdict.json has it"


def redact_outcome(outcome: ExperimentOutcome) -> ExperimentOutcome:
    """Also omit what such an advisor wrote, which can hold a value in any encoding."""
    experiment, spec = outcome.experiment, outcome.experiment.spec
    experiment = replace(experiment, parameters=redact_parameters(experiment))
    outcome = replace(outcome, experiment=experiment)
    if spec is None:
        may_quote_value = any(key in (outcome.error or "") for key in ("options", "argv"))
        return replace(outcome, error=_REDACTED_ERROR) if may_quote_value else outcome
    private_keys = flatten_table(spec.advisor.options, _PREFIX).keys() - experiment.parameters
    options = _redact_table(spec.advisor.options, private_keys)
    advisor = replace(spec.advisor, options=options, argv=redact_argv(spec.advisor.argv))
    if advisor == spec.advisor:
        return outcome
    outcome = replace(outcome, experiment=replace(experiment, spec=replace(spec, advisor=advisor)))
    if not advisor.is_external:
        return outcome
    return replace(
        outcome,
        error=outcome.error and _REDACTED_ERROR,
        verdict=outcome.verdict and _redact_verdict(outcome.verdict),
    )


def _redact_table(table: dict[str, Any], keys: set[str], prefix: str = _PREFIX) -> dict[str, Any]:
    def redact_value(key: str, value: object) -> object:
        if isinstance(value, dict):
            return _redact_table(value, keys, f"{key}.")
        return REDACTED if key in keys else value

    return {name: redact_value(prefix + name, value) for name, value in table.items()}


def _redact_verdict(verdict: Verdict) -> Verdict:
    verdict = replace(verdict, harms=tuple(map(_redact_hint, verdict.harms)))
    if not (verdict.advisor and (message := verdict.advisor["message"])):
        return verdict

    def redact_text(text: str) -> str:
        return text.replace(message, _REDACTED_MESSAGE)

    return replace(
        verdict,
        advisor=verdict.advisor | {"message": _REDACTED_MESSAGE},
        warnings=tuple(map(redact_text, verdict.warnings)),
        untested_reasons=tuple(map(redact_text, verdict.untested_reasons)),
        reasons={dimension: redact_text(text) for dimension, text in verdict.reasons.items()},
    )


def _redact_hint(harm: Harm) -> Harm:
    advice = harm.advice_in_force
    return replace(harm, advice_in_force=advice and replace(advice, hint=REDACTED))
