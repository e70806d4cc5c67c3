"""The sentences of an explanation."""

from collections.abc import Iterator

from gact.evidence.manifest import Manifest, get_versions
from gact.explain.reduction import MIN_SHARE
from gact.explain.results import CounterfactualValues, Explanation
from gact.explain.trials import TrialRunner, uses_recorded_hints
from gact.verdict.harms import format_value

_MAX_NODE_SET_LENGTH = 60


def summarize_result(explanation: Explanation, effect: CounterfactualValues) -> str:
    if explanation.window_s is None or effect.only_set is None or explanation.nodes is None:
        result = "do not cause this difference"
        if _is_harm(explanation):
            result = "do no material harm"
        elif effect.is_negligible:
            result = "have a negligible effect"
        all_hints, no_hints = (
            "at least " * (key in effect.open_keys) + format_value(getattr(effect, key))
            for key in ("all_hints", "no_hints")
        )
        return (
            f"In the simulator, the hints from {explanation.fork_s} s on {result}, so "
            "none is named as the cause: "
            f"{effect.metric} is {all_hints} with all hints and {no_hints} with none."
        )
    nodes = f"node{'s' * (len(explanation.node_ids) > 1)} {explanation.nodes}"
    if explanation.nodes == "all":
        nodes = "all nodes"
    elif len(explanation.nodes) > _MAX_NODE_SET_LENGTH:
        nodes = f"{len(explanation.node_ids)} nodes"
    start_s, end_s = explanation.window_s
    fields = f" on {' and '.join(explanation.fields)}" if explanation.fields else ""
    return (
        f"The hints{fields} for {nodes} from {start_s} s to "
        f"{end_s} s have {effect.compute_share(effect.only_set):.0%} of the effect of all hints "
        f"on {effect.metric}."
    )


def _is_harm(explanation: Explanation) -> bool:
    return explanation.harm is not None and explanation.harm.is_confirmed


def list_notes(
    manifest: Manifest,
    runner: TrialRunner,
    explanation: Explanation,
    effect: CounterfactualValues,
    recipients: frozenset[int],
) -> Iterator[str]:
    if not _is_harm(explanation):
        yield (
            "This difference is no confirmed harm. Any hint that takes effect shifts the rest of a "
            "run, so the set may have caused it by chance, and not do so with another seed."
        )
    if len(recipients) > len(explanation.node_ids):
        yield (
            f"{len(recipients)} nodes got such hints, and these {len(explanation.node_ids)} "
            "suffice. Others among them may suffice too."
        )
    if manifest.runtime == "live":
        yield (
            "This is a live run, which cannot be forked. The set and the effects come from "
            "simulations of its specification, and are not confirmed live. A harm that depends on "
            "the real machines does not appear in them. The mechanism comes from the live traces."
        )
    elif manifest.versions.code_digest != get_versions().code_digest:
        yield (
            "Another version of gact recorded this run. The set and the effects come from this "
            "version's simulator and guard; the mechanism comes from the recorded traces."
        )
    if uses_recorded_hints(manifest.spec.advisor):
        yield (
            "The simulations repeat the advisor's recorded hints at their times. The advisor is "
            "not started, so it does not react to what the removal of hints changes."
        )
    if effect.without_set is not None and effect.compute_share(effect.without_set) >= MIN_SHARE:
        yield "The set is sufficient but not necessary: the other hints have such an effect too."
    if runner.omits_hints:
        yield (
            "Hints without values, or invalid ones, have such an effect too. The simulations "
            "therefore send no line outside the set, and the nodes fall back there."
        )
    if effect.open_keys:
        yield "Some times had not ended with their simulation, so the share is approximate."
    if runner.plan.is_excerpt:
        end_s = effect.window_s[1]
        yield f"The effect continues after {end_s} s; the cost limit excluded that part."
    if not explanation.is_complete:
        yield "The search ended at its cost limit. A higher --max-cost may find a smaller set."
