"""The `[advisor]` table. docs/guide/advisors.md describes each key."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import replace

from gact.core.hint_fields import HINT_FIELD_NAMES, NODE_LIST_FIELDS, AnyHintField, NumberField
from gact.core.structs import Attribute, add_hint_attributes

AdvisorKind = Literal[
    "none",
    "neutral",
    "good",
    "stale",
    "slow",
    "silent",
    "hung",
    "killed",
    "flapping",
    "halve-timeouts",
    "out-of-bounds",
    "malformed",
    "flood",
    "split",
    "faulty-leaders",
    "distant-leaders",
    "starve-batches",
    "eclipse",
    "adaptive-adversary",
    "scripted",
    "recorded",
    "python",
    "command",
]
if TYPE_CHECKING:
    HintField = str
else:
    HintField = Literal[HINT_FIELD_NAMES]
ValueSource = Literal["baseline", "adaptive", "minimum", "maximum", "lowest-accepted"]
Ordering = Literal["healthy", "faulty", "distant", "random"]
NodePool = Literal[
    "all",
    "correct",
    "byzantine",
    "unresponsive",
    "fault-targets",
    "advised",
    "baseline",
    "leader",
    "recent-leaders",
    "non-voters",
    "slow",
    "fast",
]
Threshold = Literal["blocking", "f", "majority", "quorum"]
Condition = Literal[
    "before-fault",
    "during-fault",
    "after-fault",
    "between-faults",
    "during-burst",
    "between-bursts",
    "failed-view",
    "faulty-leader",
    "correct-leader",
    "full-block",
    "baseline-values",
]

COPY_NAME_LENGTH = 16  # of the digest's prefix that names a copy

# Python represents a byte of a path that is not UTF-8 by a surrogate.
_PRIVATE_USE_CHARACTERS = {0xDC00 + byte: 0x10FE00 + byte for byte in range(128, 256)}
_SURROGATES = {code: surrogate for surrogate, code in _PRIVATE_USE_CHARACTERS.items()}

_Duration = Annotated[float, Meta(ge=0, le=1e9)]
_Period = Annotated[float, Meta(ge=0.001, le=1e9)]
_Integer = Annotated[int, Meta(ge=-(2**62), le=2**62)]
_Count = Annotated[int, Meta(ge=1, le=4096)]
_ByteCount = Annotated[int, Meta(ge=1 << 16, le=2**62)]
_VariableName = Annotated[str, Meta(pattern="^[A-Za-z_][A-Za-z0-9_]*$")]


def encode_directory(path: object) -> str:
    """Return a value of `directory` that JSON and TOML can hold, even if `path` is not UTF-8."""
    return str(path).translate(_PRIVATE_USE_CHARACTERS)


class LatencySpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The response time of one call. An absent percentile equals the next lower one."""

    min_ms: _Duration | None = None  # None: half of the median
    p50_ms: _Duration = 1.0
    p99_ms: _Duration | None = None
    p999_ms: _Duration | None = None
    trial_digest: str | None = None  # set by gact: of these values, and of what they measured

    def check_values(self) -> None:
        percentiles_ms = self.list_percentiles_ms()
        if percentiles_ms != sorted(percentiles_ms):
            raise ValueError(
                f"p50_ms, p99_ms, p999_ms = {percentiles_ms}: expected non-decreasing percentiles"
            )
        if (self.min_ms or 0) > self.p50_ms:
            raise ValueError(f"min_ms = {self.min_ms}: expected at most p50_ms = {self.p50_ms}")

    def list_percentiles_ms(self) -> list[float]:
        p99_ms = self.p50_ms if self.p99_ms is None else self.p99_ms
        return [self.p50_ms, p99_ms, p99_ms if self.p999_ms is None else self.p999_ms]


class ValueSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`value` times `multiplier`, halved after each `half_life_s` of the phase, down to `floor`."""

    value: _Integer | ValueSource = "baseline"
    multiplier: Annotated[float, Meta(ge=0, le=1e6)] = 1.0
    half_life_s: _Period | None = None
    floor: _Integer = 1
    # Replaces `value`: from 0, the lowest that the phase's nodes accept, to 1, the envelope's
    # maximum, on a logarithmic scale.
    accepted_fraction: Annotated[float, Meta(ge=0, le=1)] | None = None

    def check_values(self) -> None:
        if self.accepted_fraction is not None and self.value != "baseline":
            raise ValueError("expected either value or accepted_fraction, not both")


class SelectionSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Selects nodes anew at each call: the first `count` of a pool, by distance and then by id."""

    pool: NodePool = "all"
    near_region: str | None = None
    count: Annotated[int, Meta(ge=1)] | Threshold | None = None  # None: as many as are allowed
    rotation_round_count: Annotated[int, Meta(ge=1)] | None = None  # then the next `count` nodes


NumberAdvice = _Integer | ValueSource | ValueSpec | None
NodeListAdvice = tuple[_Integer, ...] | Ordering | SelectionSpec | None


def _list_phase_keys(row: AnyHintField) -> list[Attribute]:
    return [(row.name, NumberAdvice if isinstance(row, NumberField) else NodeListAdvice, None)]


@add_hint_attributes(_list_phase_keys, kw_only=True)
class PhaseSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A node gets the hint of the last active phase whose `nodes` contain it."""

    window_s: tuple[_Duration, _Duration] = (0.0, 1e9)
    nodes: str = "all"
    select: SelectionSpec | None = None  # among `nodes`
    behavior: Literal["advise", "silent", "malformed", "pause", "hang", "crash"] = "advise"
    timeout_ms: NumberAdvice = None
    batch_limit: NumberAdvice = None
    leader_order: NodeListAdvice = None
    peers: NodeListAdvice = None
    # Alternation: the phase is active in period i if pattern[i % len(pattern)] is true.
    period_ms: Annotated[float, Meta(ge=1, le=1e9)] | None = None
    period_jitter: Annotated[float, Meta(ge=0, le=1)] = 0.0  # relative, uniform, per period
    period_round_count: Annotated[int, Meta(ge=1)] | None = None
    pattern: Annotated[tuple[bool, ...], Meta(min_length=1)] = (False, True)
    when_mode: Literal["advised", "baseline"] | None = None  # the mode of most nodes
    when: Condition | None = None
    fault_margin_s: _Duration = 5.0  # the length of "before-fault" and of "after-fault"
    lead_s: _Duration = 0.0  # a `when` on faults or bursts holds this much earlier
    is_strategy: bool = False  # of all such phases, only the most harmful so far is active
    observation_lag_round_count: Annotated[int, Meta(ge=0, le=10_000)] = 0
    freeze_observation: bool = False
    hint_count: Annotated[int, Meta(ge=1, le=100_000)] = 1  # per call
    observed_round_offset: _Integer = 0  # hint i of a call adds (i + 1) times this

    def check_values(self) -> None:
        if not self.window_s[0] < self.window_s[1]:
            raise ValueError(f"window_s = {list(self.window_s)}: expected start < end")
        if self.period_ms is not None and self.period_round_count is not None:
            raise ValueError("expected either period_ms or period_round_count, not both")
        if self.behavior == "pause" and (self.period_round_count or self.nodes != "all"):
            raise ValueError(
                'behavior = "pause" stops the whole advisor for a duration: expected window_s or '
                "period_ms, and neither period_round_count nor nodes"
            )


class AdvisorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    kind: AdvisorKind = "good"
    seed: int | None = None  # None: the experiment's seed
    latency: LatencySpec | Literal["measured"] | None = None  # None: the kind's, or a trial's
    # Scripted kinds. `phases` follow those of the preset, so they take precedence.
    phases: tuple[PhaseSpec, ...] = ()
    knows_byzantine: bool | None = None  # None: only scripted kinds do
    # "python" and "command". Relative paths start at `directory`, which is also the working
    # directory; the loader makes it absolute, starting at the experiment file's directory.
    directory: str = "."
    target: str | None = None
    argv: tuple[str, ...] = ()
    python: str | None = None
    files: tuple[str, ...] = ()
    options: dict[str, Any] = field(default_factory=dict)
    setup_timeout_s: _Period = 30.0
    # Wall time without an answer after which the advisor has hung. None: 30 in sim and 3 live.
    response_timeout_s: _Period | None = None
    max_concurrent_run_count: _Count | None = None  # in a campaign
    gpu_count: Annotated[int, Meta(ge=0, le=64)] = 0  # per process
    # A `gact.BatchAdvisor`. A trial sets the size, to which each batch is padded, and the result
    # of its test.
    replica_count: _Count | None = None  # per host; None: as many as full batches need
    max_batch_size: _Count | None = None
    is_repeatable: bool | None = None
    sandbox: bool = True
    environment: tuple[_VariableName, ...] = ()  # the variables that the sandbox passes
    allow_network: bool = False
    read_paths: tuple[str, ...] = ()  # readable in the sandbox, and fingerprinted instead of copied
    max_memory_bytes: _ByteCount = 4 << 30
    max_scratch_bytes: _ByteCount = 1 << 30
    max_log_bytes: _ByteCount = 8 << 20
    digest: str | None = None  # set by gact when `directory` is inside a copy of the files
    version: str | None = None  # what the advisor must report; gact sets it from a trial
    # "recorded": an earlier run's output directory, and the masks.
    source: str | None = None
    fields: tuple[HintField, ...] = HINT_FIELD_NAMES
    nodes: str = "all"
    window_s: tuple[_Duration, _Duration] = (0.0, 1e9)

    def check_values(self) -> None:
        if self.kind == "python" and not all((self.target or "").rpartition(":")):
            raise ValueError(f'target = {self.target!r}: expected "file.py:ClassName"')
        if self.kind == "command" and not self.argv:
            raise ValueError('kind = "command" needs argv, such as ["./advisor", "--flag"]')
        if self.kind == "command" and (self.max_batch_size or self.replica_count):
            raise ValueError(
                'max_batch_size and replica_count need kind = "python" and a gact.BatchAdvisor'
            )
        if self.kind == "recorded" and not self.source:
            raise ValueError('kind = "recorded" needs source, the output directory of a run')

    def is_timed(self, runtime: str) -> bool:
        """Whether its real response times affect a run. Such a run shares no replica."""
        return self.is_external and (runtime == "live" or self.latency == "measured")

    def get_run_limit(self, runtime: str) -> int | None:
        """By default, runs whose times count take turns at a server or a GPU."""
        has_shared_resource = self.gpu_count or not self.is_isolated
        default = 1 if has_shared_resource and self.is_timed(runtime) else None
        return (self.max_concurrent_run_count or default) if self.is_external else None

    def encode_program(self) -> bytes:
        """Return a value that is equal for the specifications that start the same processes."""
        keys = ("seed", "latency", "knows_byzantine", "max_concurrent_run_count", "is_repeatable")
        return msgspec.json.encode(replace(self, **dict.fromkeys(keys)), order="deterministic")

    def iterate_node_sets(self) -> Iterator[tuple[str, str]]:
        """Yield the key and the text of each node set, for validation against the cluster."""
        yield "advisor.nodes", self.nodes
        for index, phase in enumerate(self.phases):
            yield f"advisor.phases[{index}].nodes", phase.nodes
            for key in ("select", *(row.name for row in NODE_LIST_FIELDS)):
                if (region := getattr(getattr(phase, key), "near_region", None)) is not None:
                    yield f"advisor.phases[{index}].{key}.near_region", f"region:{region}"

    @property
    def directory_path(self) -> str:
        """`directory` as the file system names it."""
        return self.directory.translate(_SURROGATES)

    @property
    def is_external(self) -> bool:
        return self.kind in ("python", "command")

    @property
    def is_isolated(self) -> bool:
        """Whether only its pinned files and its inputs can affect its answers."""
        return not self.is_external or (self.sandbox and not self.allow_network)

    @property
    def target_file(self) -> str:
        return (self.target or "").rpartition(":")[0]
