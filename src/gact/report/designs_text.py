"""The text form of a comparison of advisors or guard policies."""

from collections.abc import Iterator

from gact.report.designs import Contrast, DesignComparison, TradeOff
from gact.report.effect_text import format_arm_values, format_effect
from gact.report.formatting import escape_line, format_count


def format_designs(comparison: DesignComparison) -> str:
    lines = ["Runs are paired by scenario and seed. Parentheses hold 95% intervals across seeds."]
    if comparison.version_count > 1:
        lines.append(
            f"The results are from {comparison.version_count} versions of gact. "
            "Only runs of the same version are paired; run the others again to compare them."
        )
        if comparison.trade_offs:
            lines.append("The best and the worst advice of each policy cover all versions.")
    if comparison.unpaired_count:
        count = format_count(comparison.unpaired_count, "experiment")
        lines.append(
            f"Left out: {count} that tested nothing, or without a verdict or a counterpart."
        )
    for trade_off in comparison.trade_offs:
        lines += ["", *_format_trade_off(trade_off)]
    for contrast in comparison.contrasts:
        lines += ["", *_format_contrast(contrast, comparison.context_kind)]
    return "\n".join(map(escape_line, lines))


def _format_trade_off(trade_off: TradeOff) -> Iterator[str]:
    yield (
        f"Policy {trade_off.policy}, with {', '.join(trade_off.advisors) or 'no tested advice'}: "
        f"harm in {trade_off.harmed_count} of {trade_off.experiment_count}; failed promises: "
        f"{', '.join(trade_off.failed_promises) or 'none'}. Against no advice:"
    )
    for key, worst in trade_off.worst.items():
        for title, item in (("best", trade_off.best[key]), ("worst", worst)):
            subject = f"{item.effect.metric.title}, {title}"
            origin = f"{item.advisor} in {item.scenario}"
            yield f"  {subject:<26} {format_effect(item.effect):<28} {origin}"


def _format_contrast(contrast: Contrast, context_kind: str) -> Iterator[str]:
    yield (
        f"{contrast.baseline} -> {contrast.design} in {contrast.scenario or 'all scenarios'} "
        f"({context_kind} {contrast.context}, {contrast.runtime}, "
        f"{format_count(contrast.pair_count, 'pair')}):"
    )
    yield f"  {'experiments with harm':<22} {' -> '.join(map(str, contrast.harmed_counts))}"
    for effect in contrast.effects.values():
        metric, direction = effect.metric, effect.direction.replace("unclear", "")
        values = format_arm_values(effect)
        yield f"  {metric.title:<22} {values:<22} {format_effect(effect)} {direction}".rstrip()
