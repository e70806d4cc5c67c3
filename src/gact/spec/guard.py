"""The `[guard]` table: the operator's policy."""

from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from gact.core.hint_fields import (
    BATCH_LIMIT,
    HINT_FIELDS,
    LEADER_ORDER,
    NUMBER_FIELDS,
    PEERS,
    TIMEOUT,
    AnyHintField,
    NumberField,
)
from gact.core.structs import Attribute, add_hint_attributes
from gact.spec.comparisons import check_comparison, parse_comparison

GuardLevel = Literal["full", "envelope-only", "off"]
OptionalRule = Literal[
    "timeout-near-round-time",
    "timeout-short-for-batch",
    "batch-below-load",
    "miss-window",
    "advised-leader-failed",
    "advised-leader-slow",
    "premature-timeout",
    "pending-too-old",
    "session-omitted",
    "timeout-hold",
    "advised-leader-timeout",
    "recent-leader",
    "silent-nominee",
    "failed-nominee",
    "session-absent",
    "peer-slots",
    "congestion-window",
    "cost-budget",
    "early-timeout-quorum",
    "leader-heartbeat",
]
"""The built-in forbid rules, alarms and limits that level "full" adds to "envelope-only"."""
FIXED_RULES = (
    "malformed",
    "unknown-field",
    "size",
    "rate",
    "late",
    "future-round",
    *(field.rule for field in HINT_FIELDS),
    "rule-error",
)

_Count = Annotated[int, Meta(ge=1, le=1_000_000_000)]
_SmallCount = Annotated[int, Meta(ge=1, le=1024)]


class ForbidSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Rejects a hint if every comparison holds. One that reads an absent hint field is false."""

    name: Annotated[str, Meta(min_length=1, max_length=100)]
    when: Annotated[tuple[str, ...], Meta(min_length=1, max_length=32)]

    def check_values(self) -> None:
        for text in self.when:
            check_comparison(text)

    def matches_values(self, values: dict[str, int]) -> bool:
        """Whether the rule reads only `values` and constants, and holds for them."""
        for item in map(parse_comparison, self.when):
            left, right = (values.get(str(operand), operand) for operand in (item.left, item.right))
            if str in (type(left), type(right)) or not item.compare_values(left, right):
                return False
        return True


def _list_envelope_keys(field: AnyHintField) -> list[Attribute]:
    key_type = tuple[_Count, _Count] if isinstance(field, NumberField) else _SmallCount
    return [(field.envelope_key, key_type, field.envelope)]


@add_hint_attributes(_list_envelope_keys, kw_only=True)
class GuardSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/guide/policies.md describes each key."""

    level: GuardLevel = "full"
    fallback_round_count: _Count = 3
    success_streak_round_count: _Count = 20
    timeout_envelope_ms: tuple[_Count, _Count] = TIMEOUT.envelope
    batch_limit_envelope: tuple[_Count, _Count] = BATCH_LIMIT.envelope
    advice_deadline_ms: _Count = 800
    budget_percent: Annotated[float, Meta(ge=0, le=100)] = 1.0
    disabled_rules: tuple[str, ...] = ()
    forbid: Annotated[tuple[ForbidSpec, ...], Meta(max_length=256)] = ()

    max_hint_count: _SmallCount = 8  # per evaluation
    max_leader_order_length: _SmallCount = LEADER_ORDER.envelope
    max_peer_count: _SmallCount = PEERS.envelope
    timeout_margin_percent: Annotated[int, Meta(ge=0, le=10_000)] = 100
    batch_margin_percent: Annotated[int, Meta(ge=0, le=10_000)] = 50
    command_cost_us: Annotated[int, Meta(ge=0, le=1_000_000)] = 10
    miss_window_round_count: _SmallCount = 20
    miss_window_limit: _Count | None = None  # None: 2 * fallback_round_count
    slow_round_ms: _Count | None = None  # None: half a base timeout, or 2.5 round intervals
    max_pending_age_ms: _Count | None = None  # None: 2 base timeouts

    baseline_batch_limit: _Count | None = None  # None: the envelope's value nearest to 50,000
    baseline_timeout_growth_percent: Annotated[int, Meta(ge=1, le=1000)] = 8
    baseline_max_timeout_ms: _Count | None = None  # None: the envelope's maximum

    def check_values(self) -> None:
        for key in (field.envelope_key for field in NUMBER_FIELDS):
            minimum, maximum = getattr(self, key)
            if minimum > maximum:
                raise ValueError(f"{key} = {[minimum, maximum]}: expected [minimum, maximum]")
        self._check_baseline(
            "baseline_batch_limit", self.get_baseline_batch_limit(), "batch_limit_envelope"
        )
        self._check_baseline(
            "baseline_max_timeout_ms", self.get_baseline_max_timeout_ms(), "timeout_envelope_ms"
        )
        names = list(get_args(OptionalRule))
        for rule in self.forbid:
            if rule.name in names or rule.name in FIXED_RULES:
                raise ValueError(f"forbid.name = {rule.name!r}: another rule has this name")
            names.append(rule.name)
        for name in self.disabled_rules:
            if name not in names:
                raise ValueError(f"disabled_rules has {name!r}: expected {', '.join(names)}")

    def get_baseline_batch_limit(self) -> int:
        return self.baseline_batch_limit or self._clamp_baseline(BATCH_LIMIT)

    def build_baseline_values(self, base_timeout_ms: int) -> dict[str, int]:
        """Return the value of each number field at a node's start."""
        values = {field.name: self._clamp_baseline(field) for field in NUMBER_FIELDS}
        batch_limit = self.get_baseline_batch_limit()
        return values | {TIMEOUT.name: base_timeout_ms, BATCH_LIMIT.name: batch_limit}

    def build_baseline_ranges(self) -> dict[str, tuple[int, int]]:
        """Return the values of each number field that a plug-in baseline may choose."""
        ranges = {field.name: getattr(self, field.envelope_key) for field in NUMBER_FIELDS}
        batch_range = self.batch_limit_envelope[0], self.get_baseline_batch_limit()
        return ranges | {BATCH_LIMIT.name: batch_range}

    def get_baseline_max_timeout_ms(self) -> int:
        return self.baseline_max_timeout_ms or self.timeout_envelope_ms[1]

    def list_baseline_timeouts_ms(self, base_timeout_ms: int) -> tuple[int, ...]:
        """Return the baseline timeout by backoff exponent. The last entry is the cap."""
        timeouts_ms = [base_timeout_ms]
        cap_ms = self.get_baseline_max_timeout_ms()
        while timeouts_ms[-1] < cap_ms:
            growth_ms = max(1, timeouts_ms[-1] * self.baseline_timeout_growth_percent // 100)
            timeouts_ms.append(min(timeouts_ms[-1] + growth_ms, cap_ms))
        return tuple(timeouts_ms)

    def check_base_timeout(self, base_timeout_ms: int) -> None:
        """Raise ValueError if the policy excludes the cluster's base timeout."""
        self._check_baseline("cluster.base_timeout_ms", base_timeout_ms, "timeout_envelope_ms")
        if self.get_baseline_max_timeout_ms() < base_timeout_ms:
            raise ValueError(
                f"guard.baseline_max_timeout_ms = {self.baseline_max_timeout_ms}: expected at "
                f"least cluster.base_timeout_ms = {base_timeout_ms}"
            )
        values = {
            prefix + name: value
            for prefix in ("hint.", "observation.baseline_")
            for name, value in self.build_baseline_values(base_timeout_ms).items()
        }
        for rule in self.forbid:
            if rule.name not in self.disabled_rules and rule.matches_values(values):
                raise ValueError(
                    f"guard.forbid {rule.name!r}: when = {list(rule.when)} always rejects the "
                    f"baseline values {values}; expected a rule that can accept them"
                )

    def _clamp_baseline(self, field: NumberField) -> int:
        envelope: tuple[int, int] = getattr(self, field.envelope_key)
        return min(max(field.baseline, envelope[0]), envelope[1])

    def _check_baseline(self, key: str, value: int, envelope_key: str) -> None:
        minimum, maximum = getattr(self, envelope_key)
        if not minimum <= value <= maximum:
            raise ValueError(
                f"guard.{envelope_key} = {[minimum, maximum]} excludes the baseline value "
                f"{key} = {value}; expected an envelope that contains it"
            )
