"""The operator's policy with every default resolved. The advisor cannot change it."""

from typing import get_args

from msgspec import Struct
from msgspec.structs import replace

from gact.core.config import NO_NODE, ClusterConfig
from gact.core.parameters import Parameters
from gact.core.views import ViewLayout
from gact.core.waits import MAX_GROUP_COUNT
from gact.errors import InputError
from gact.guard.baseline import BuiltinBaseline
from gact.guard.builtin_rules import BatchBelowLoad, TimeoutNearRoundTime, TimeoutShortForBatch
from gact.guard.envelopes import Envelope, build_envelopes
from gact.guard.interfaces import Baseline, Rule
from gact.guard.window import WindowLimits, build_window_limits
from gact.spec.comparisons import Comparison, parse_comparison
from gact.spec.guard import GuardSpec, OptionalRule

MAX_HISTORY_LENGTH = 1024
_BUDGET_STEP_COUNT = 8


class OperatorRule(Struct, frozen=True):
    name: str
    comparisons: tuple[Comparison, ...]


class ModeLimits(Struct, frozen=True):
    fallback_count: int
    streak_count: int
    window_count: int  # 0 disables the sliding window
    window_miss_limit: int


class Policy(Struct, frozen=True, kw_only=True, cache_hash=True):
    spec: GuardSpec
    node_count: int
    views: ViewLayout
    group_count: int  # of the sessions whose waits are measured together
    round_interval_us: int
    hint_grace_us: int  # see `record_accepted_hint`
    advice_deadline_us: int
    history_length: int  # evaluations whose times are retained to compute a hint's age
    slow_round_us: int
    max_pending_age_us: int
    budget_capacity_us: int
    budget_refill_ppm: int  # of the elapsed time
    budget_step_ms: int  # the resolution at which a decision and the disk see a balance
    baseline_timeouts_ms: tuple[int, ...]  # by backoff exponent
    baseline_batch_limit: int
    full_block_command_count: int  # above it, a request may not fit the baseline batch limit
    window: WindowLimits
    mode_limits: ModeLimits
    enabled_rules: tuple[OptionalRule, ...]
    envelopes: tuple[Envelope, ...]
    rules: tuple[tuple[str, Rule], ...]  # the enabled ones, with their names
    operator_rules: tuple[OperatorRule, ...]
    default_parameters: Parameters  # the first baseline controller's `default`
    baselines: tuple[Baseline, ...]
    has_plugins: bool = False


def build_policy(spec: GuardSpec, config: ClusterConfig) -> Policy:
    """Raise InputError if the policy excludes its own baseline values."""
    base_timeout_ms = config.base_timeout_us // 1000
    try:
        spec.check_base_timeout(base_timeout_ms)
    except ValueError as error:
        raise InputError(str(error)) from None

    def is_enabled(name: str) -> bool:
        return spec.level == "full" and name not in spec.disabled_rules

    deadline_us = spec.advice_deadline_ms * 1000
    timeouts_ms = spec.list_baseline_timeouts_ms(base_timeout_ms)
    window = build_window_limits(config)
    baseline_values = spec.build_baseline_values(base_timeout_ms)
    return Policy(
        spec=spec,
        node_count=config.node_count,
        views=config.views,
        group_count=min(config.session_count, MAX_GROUP_COUNT),
        round_interval_us=config.round_interval_us,
        hint_grace_us=config.round_interval_us // 4,
        advice_deadline_us=deadline_us,
        history_length=min(deadline_us // max(config.round_interval_us, 1) + 4, MAX_HISTORY_LENGTH),
        slow_round_us=1000 * (spec.slow_round_ms or 0)
        or max(config.base_timeout_us // 2, config.round_interval_us * 5 // 2),
        max_pending_age_us=1000 * (spec.max_pending_age_ms or 2 * base_timeout_ms),
        budget_capacity_us=config.base_timeout_us,
        budget_refill_ppm=int(spec.budget_percent * 10_000),
        budget_step_ms=max(base_timeout_ms // _BUDGET_STEP_COUNT, 1),
        baseline_timeouts_ms=timeouts_ms,
        baseline_batch_limit=spec.get_baseline_batch_limit(),
        full_block_command_count=spec.get_baseline_batch_limit() - config.max_run_command_count,
        window=window,
        mode_limits=ModeLimits(
            fallback_count=spec.fallback_round_count,
            streak_count=spec.success_streak_round_count,
            window_count=spec.miss_window_round_count if is_enabled("miss-window") else 0,
            window_miss_limit=spec.miss_window_limit or 2 * spec.fallback_round_count,
        ),
        enabled_rules=tuple(filter(is_enabled, get_args(OptionalRule))),
        envelopes=build_envelopes(spec, config.node_count),
        rules=tuple(item for item in _build_rules(spec, config).items() if is_enabled(item[0])),
        operator_rules=tuple(
            OperatorRule(rule.name, tuple(map(parse_comparison, rule.when)))
            for rule in spec.forbid
            if is_enabled(rule.name)
        ),
        default_parameters=replace(Parameters(0, 0, NO_NODE, ()), **baseline_values),
        baselines=(BuiltinBaseline(timeouts_ms, window),),
    )


def _build_rules(spec: GuardSpec, config: ClusterConfig) -> dict[OptionalRule, Rule]:
    return {
        "timeout-near-round-time": TimeoutNearRoundTime(
            spec.timeout_margin_percent, spec.timeout_envelope_ms[0]
        ),
        "batch-below-load": BatchBelowLoad(spec.batch_margin_percent, spec.batch_limit_envelope[0]),
        "timeout-short-for-batch": TimeoutShortForBatch(
            config.round_interval_us, spec.command_cost_us
        ),
    }
