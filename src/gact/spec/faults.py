"""The `[[faults]]` and `[[byzantine]]` tables of an experiment file."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import fields

LEADER = "leader"
"""The value of `FaultSpec.nodes` that selects whoever leads when the fault starts."""

FaultKind = Literal[
    "crash",
    "power_loss",
    "pause",
    "partition",
    "latency",
    "packet_loss",
    "bandwidth",
    "slow_disk",
    "full_disk",
    "slow_cpu",
]
SIGNAL_KINDS = ("crash", "power_loss", "pause")  # injected by the launcher in a live run
RestartDisk = Literal["intact", "torn_tail", "old", "empty", "damaged"]
Behavior = Literal[
    "silent",
    "equivocate",
    "slow-leader",
    "stretch-timeout",
    "censor",
    "withhold-payload",
    "invalid-signature",
    "forge-command",
    "selective-send",
    "timeout-flood",
    "false-suspicion",
    "replay-messages",
    "corrupt-sync",
    "inconsistent-encoding",
]

_Seconds = Annotated[float, Meta(ge=0, le=1e9)]
_Milliseconds = Annotated[float, Meta(ge=0, le=1e9)]
_Period = Annotated[float, Meta(ge=0.001, le=1e9)]
_Probability = Annotated[float, Meta(ge=0, le=1)]

_KINDS_BY_PARAMETER: dict[str, tuple[FaultKind, ...]] = {
    "restart_disk": ("crash", "power_loss"),
    "rollback_s": ("crash", "power_loss"),
    "rollback_signing_record": ("crash", "power_loss"),
    "groups": ("partition",),
    "one_way": ("partition", "latency", "packet_loss"),
    "delay_ms": ("latency", "slow_disk"),
    "jitter_ms": ("latency",),
    "loss_fraction": ("packet_loss",),
    "bandwidth_mbit_per_s": ("bandwidth",),
    "direction": ("bandwidth",),
    "cpu_time_factor": ("slow_cpu",),
}


class FaultSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    kind: FaultKind = "crash"
    nodes: str = "0"  # a node set, or "leader"
    follow_leader: bool = False  # it moves to each new leader during its window
    window_s: tuple[_Seconds, _Seconds] = (0.0, 1e9)  # the default is the whole run
    start_jitter_s: _Seconds = 0.0  # upper bound of a uniform shift of each window
    period_s: _Period | None = None  # the window recurs until the load ends
    probability: _Probability = 1.0  # that a window takes place
    may_exceed_f: bool = False  # its draws may make more than f nodes faulty
    # If set, `nodes` are hit `rolling_node_count` at a time, each batch this much later.
    rolling_interval_s: _Seconds | None = None
    rolling_node_count: Annotated[int, Meta(ge=1)] = 1
    restart_disk: RestartDisk = "intact"
    rollback_s: _Seconds = 5.0  # an "old" disk is the disk of this long before the window
    rollback_signing_record: bool = False  # with an "old" disk, which then looks intact
    groups: tuple[str, ...] = ()  # replaces `nodes`; members of no group reach everyone
    one_way: bool = False  # only what `nodes` send, or what a group sends to later groups
    delay_ms: _Milliseconds = 200.0  # added to each message, or to each fsync
    jitter_ms: _Milliseconds = 0.0  # upper bound of a uniform further delay
    loss_fraction: Annotated[float, Meta(ge=0, lt=1)] = 0.05
    bandwidth_mbit_per_s: Annotated[float, Meta(ge=0.001, le=1e9)] = 10.0  # per node
    direction: Literal["egress", "ingress", "both"] = "egress"  # of the limited links
    cpu_time_factor: Annotated[float, Meta(ge=1, le=1000)] = 4.0

    def check_values(self) -> None:
        _check_window(self.window_s)
        for name, kinds in _KINDS_BY_PARAMETER.items():
            if self.kind not in kinds and getattr(self, name) != _FAULT_DEFAULTS[name]:
                raise ValueError(
                    f"{name} = {getattr(self, name)!r} has no effect with kind = {self.kind!r}; "
                    f"it is allowed with {', '.join(kinds)}"
                )
        if self.rollback_signing_record and self.restart_disk != "old":
            raise ValueError(
                f"rollback_signing_record has no effect with restart_disk = {self.restart_disk!r}; "
                "it is allowed with 'old'"
            )
        if len(self.groups) == 1:
            raise ValueError(f"groups = {list(self.groups)}: expected at least two node sets")
        if self.groups and self.nodes != _FAULT_DEFAULTS["nodes"]:
            raise ValueError(f"nodes = {self.nodes!r}: expected either nodes or groups, not both")
        if self.follow_leader and (self.groups or self.nodes not in (LEADER, "0")):
            raise ValueError('follow_leader selects the nodes: expected no groups, and "leader"')
        if self.rolling_interval_s is not None and (self.groups or self.targets_leader):
            raise ValueError('rolling_interval_s needs a node set, not groups or "leader"')
        if self.follow_leader and self.restart_disk == "old":
            raise ValueError('follow_leader cannot be combined with restart_disk = "old"')

    @property
    def targets_leader(self) -> bool:
        return self.follow_leader or self.nodes == LEADER


_FAULT_DEFAULTS = {field.name: field.default for field in fields(FaultSpec)}


class ByzantineSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    behavior: Behavior = "silent"
    nodes: str = "0"
    window_s: tuple[_Seconds, _Seconds] = (0.0, 1e9)  # the default is the whole run
    start_jitter_s: _Seconds = 0.0  # these four are as in `FaultSpec`
    period_s: _Period | None = None
    probability: _Probability = 1.0
    may_exceed_f: bool = False
    groups: tuple[str, ...] = ()  # node sets; empty selects the behavior's default
    targets: str | None = None  # a node set; None selects the behavior's default
    sessions: tuple[Annotated[int, Meta(ge=0)], ...] = (0,)  # that "censor" leaves out
    rate_per_s: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    delay_ms: _Milliseconds | None = None

    def check_values(self) -> None:
        _check_window(self.window_s)


def _check_window(window_s: tuple[float, float]) -> None:
    if not window_s[0] < window_s[1]:
        raise ValueError(f"window_s = {list(window_s)}: expected [start, end] with start < end")
