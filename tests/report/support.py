from msgspec.structs import replace

from gact.campaign.analysis.labels import build_labels
from gact.checks.results import PromiseResult
from gact.verdict.results import PairedEffect

MARKUP = "\"'></script><img src=x onerror=window.injected=1>"


def label_outcomes(outcomes):
    return build_labels(outcome.experiment for outcome in outcomes)


def replace_verdict(outcome, **changes):
    return replace(outcome, verdict=replace(outcome.verdict, **changes))


def replace_spec(outcome, **changes):
    spec = replace(outcome.experiment.spec, **changes)
    return replace(outcome, experiment=replace(outcome.experiment, spec=spec))


def fail_promise(outcome):
    promises = outcome.verdict.promises | {"trace": PromiseResult("fail", 1)}
    return replace_verdict(outcome, promises=promises)


def scale_metrics(outcome, **factors):
    """Make the advised run equal to the control, except for `factors` by metric."""
    verdict, control = outcome.verdict, outcome.verdict.control
    values = {key: getattr(control, key) * factor for key, factor in factors.items()}
    effects = {
        key: PairedEffect(value, getattr(control, key), value - getattr(control, key), factors[key])
        for key, value in values.items()
    }
    recoveries = dict.fromkeys(verdict.recoveries, verdict.recoveries["control"])
    return replace_verdict(
        outcome, advised=replace(control, **values), effects=effects, recoveries=recoveries
    )
