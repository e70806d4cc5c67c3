"""The terminal form of a verdict."""

from collections.abc import Container, Iterator

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from gact.checks.results import RECOVERY_METRICS, PromiseResult, Recovery, RunMetrics
from gact.report.formatting import escape_line
from gact.verdict.bounds import describe_bounds
from gact.verdict.results import DIMENSIONS, Verdict

_MAX_LISTED_COUNT = 5
_STATUS_STYLES = {
    "pass": "green",
    "unharmed": "green",
    "fail": "bold red",
    "harmed": "bold red",
    "baseline_defect": "bold red",
    "inconclusive": "yellow",
    "not_checked": "dim",
}
_METRICS = (
    "offered_count",
    "acknowledged_count",
    "throughput_per_s",
    "latency_mean_ms",
    "latency_p50_ms",
    "latency_p99_ms",
    "latency_p999_ms",
    "max_session_mean_latency_ms",
    "max_commit_gap_ms",
    "stall_time_ms",
    "max_node_lag_ms",
    "view_change_count",
    "cpu_s",
)
_OPEN_FLAGS = {"max_commit_gap_ms": "is_commit_gap_open", "max_node_lag_ms": "is_node_lag_open"}
_SENSITIVITY_METRICS = ("latency_mean_ms", "latency_p99_ms", "max_commit_gap_ms")


def print_verdict(verdict: Verdict, plugin_metric_names: Container[str]) -> None:
    def format_status(status: str) -> Text:
        return Text(status, _STATUS_STYLES[status])

    def format_promise(result: PromiseResult) -> Text:
        count = f" ({result.checked_count:,})" if result.checked_count else ""
        return Text.assemble(format_status(result.status), count)

    console = Console(markup=False, emoji=False, highlight=False)
    kind = verdict.advisor["kind"] if verdict.advisor else None
    details = f" ({verdict.runtime}, {kind} advisor)" if kind else f" ({verdict.runtime})"
    heading = Text.assemble((escape_line(verdict.name), "bold"), details)
    if names := verdict.list_failed_promises():
        heading.append("  ").append(f"{', '.join(names)} FAILED", _STATUS_STYLES["fail"])
    for dimension in DIMENSIONS:
        heading.append(f"  {dimension}: ").append(format_status(getattr(verdict, dimension)))
    console.print(heading, soft_wrap=True)
    arms = {"advised": (verdict.promises, verdict.advised)}
    if verdict.control is not None:
        arms["control"] = (verdict.control_promises, verdict.control)
    table = Table("", *(Column(arm, justify="right") for arm in arms), box=None, padding=(0, 2))
    for name in verdict.promises:
        table.add_row(name, *(format_promise(promises[name]) for promises, _ in arms.values()))
    for name in _METRICS:
        table.add_row(name, *(_format_metric(metrics, name) for _, metrics in arms.values()))
    for item in verdict.statistics:
        if item.metric in plugin_metric_names:
            table.add_row(item.metric, f"{item.advised:,g}", f"{item.control:,g}")
    if any(verdict.recoveries.values()):
        for name in RECOVERY_METRICS:
            cells = (_format_longest_time(verdict.recoveries[arm], name) for arm in arms)
            table.add_row(f"longest {name}", *cells)
    for index, counts in enumerate(zip(*verdict.byzantine_action_counts.values(), strict=True)):
        table.add_row(f"byzantine[{index}] actions", *(f"{count:,}" for count in counts))
    console.print(table)
    for line in _describe_findings(verdict):
        console.print(escape_line(line), soft_wrap=True)


def _format_metric(metrics: RunMetrics, name: str) -> str:
    if (value := getattr(metrics, name)) is None:
        return ""
    is_open = name in _OPEN_FLAGS and getattr(metrics, _OPEN_FLAGS[name])
    return f"never ended (over {value:,.0f})" if is_open else f"{value:,.0f}"


def _format_longest_time(recoveries: tuple[Recovery, ...], name: str) -> str:
    if any(name in recovery.lower_bounds_ms for recovery in recoveries):
        return "never ended"
    times_ms = [value for item in recoveries if (value := getattr(item, name)) is not None]
    return f"{max(times_ms):,.0f}" if times_ms else ""


def _describe_findings(verdict: Verdict) -> Iterator[str]:
    metrics = verdict.advised
    rules = list(verdict.advice.rejection_counts.items())[:3]
    causes = ", ".join(f"{name}: {count:,}" for name, count in rules)
    yield (
        f"advice: in force {metrics.advised_mode_fraction:.0%} of the time; "
        f"{metrics.applied_hint_count:,} hints applied, {metrics.rejected_hint_count:,} rejected"
        + (causes and f" ({causes})")
    )
    if (advisor := verdict.advisor) and advisor.get("response_p50_ms") is not None:
        yield (
            "advisor response times (p50 / p99 / max): "
            "{latency_p50_ms:,} / {latency_p99_ms:,} / {latency_max_ms:,} ms as the nodes saw "
            "them; {response_p50_ms:,g} / {response_p99_ms:,g} / {response_max_ms:,g} ms of wall "
            "time"
        ).format_map(advisor)
    for arm, promises in (("advised", verdict.promises), ("control", verdict.control_promises)):
        for name, result in promises.items():
            for message in result.violations[:_MAX_LISTED_COUNT]:
                yield f"violation of {name} in the {arm} run: {message}"
    for harm in sorted(verdict.harms, key=lambda item: not item.is_confirmed)[:_MAX_LISTED_COUNT]:
        label = "harm to" if harm.is_confirmed else "unconfirmed difference in"
        yield f"{label} {harm.dimension}: {harm.description}"
        if harm.advice_in_force is not None:
            yield f"  advice in force: {harm.advice_in_force.hint[:200]}"
    if len(verdict.harms) > _MAX_LISTED_COUNT:
        yield f"verdict.json lists all {len(verdict.harms)} harms"
    for reason in dict.fromkeys(verdict.reasons.values()):  # a failed advisor affects all three
        dimensions = (name for name, text in verdict.reasons.items() if text == reason)
        yield (
            ", ".join(f"{name} is {getattr(verdict, name)}" for name in dimensions) + f": {reason}"
        )
    cleared = [item for item in verdict.differences if item.result == "cleared"]
    yield from (f"cleared: {item.description}" for item in cleared[:_MAX_LISTED_COUNT])
    if len(cleared) > _MAX_LISTED_COUNT:
        yield f"verdict.json lists all {len(cleared)} cleared differences"
    limits = [
        f"{name} {verdict.sensitivity[name]:.2f}"
        for name in _SENSITIVITY_METRICS
        if name in verdict.sensitivity
    ]
    if verdict.liveness == "unharmed" and limits:
        yield f"smallest material difference, as a ratio to the control: {', '.join(limits)}"
    if verdict.bounds and "unharmed" in (verdict.liveness, verdict.recovery) and not verdict.harms:
        yield f"bounds: {describe_bounds(verdict.bounds)}"
    if verdict.fork_pair_count:
        yield f"pairs of forks: {verdict.fork_pair_count}"
    if verdict.replicate_count:
        yield f"replicate pairs: {verdict.replicate_count}"
    yield from (f"warning: {warning}" for warning in verdict.warnings)
