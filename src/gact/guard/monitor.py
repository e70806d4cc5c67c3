"""The progress monitor: detects accepted advice that turns out to be harmful."""

from gact.guard.measurements import Measurement
from gact.guard.mode import Alarm
from gact.guard.policy import Policy


def detect_alarm(
    policy: Policy, measurement: Measurement, was_timeout_shortened: int
) -> Alarm | None:
    """Return the first enabled alarm that holds. A dead baseline leader raises none."""
    facts = measurement.facts
    has_view_failed = facts.trigger in ("timeout", "tc")
    conditions: dict[Alarm, bool] = {
        "advised-leader-failed": has_view_failed and facts.was_previous_leader_advised,
        "advised-leader-slow": facts.slow_round_ms > 0 and facts.was_previous_leader_advised,
        "premature-timeout": (
            has_view_failed and facts.was_previous_leader_seen and bool(was_timeout_shortened)
        ),
        "pending-too-old": measurement.is_pending_too_old,
        "session-omitted": measurement.is_session_omitted,
    }
    for alarm, holds in conditions.items():
        if holds and alarm in policy.enabled_rules:
            return alarm
    return None
