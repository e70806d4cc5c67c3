"""Compares a harm in both runtimes. journal/live-confirmation.md has the reasons.

The simulator first finds a stand-alone case that the hosts can carry and that still has the harm.
Live nodes then repeat draws in which the simulator showed it.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import count, dropwhile, product
from pathlib import Path
from statistics import median

from gact.confirm.cases import Case, CaseLimits, iterate_cases
from gact.confirm.hosts import measure_live_capacity
from gact.confirm.results import (
    CONFIRMATION_FILE,
    CaseSummary,
    ComparedPair,
    Confirmation,
    ConfirmationStatus,
    MeasuredPair,
)
from gact.confirm.scaling import describe_size, iterate_sizes
from gact.confirm.trials import execute_live_pairs, simulate_pairs
from gact.evidence.documents import write_document
from gact.spec.experiment import ExperimentSpec
from gact.spec.hardware import HardwareSpec
from gact.system import count_available_cores
from gact.verdict.confirmation import compute_sign_probability
from gact.verdict.results import Harm

PAIR_PREFIX = "pair-"
_SIMULATED_PAIR_COUNTS = 6, 16, 48  # each follows while the losses lead, but not significantly
_SIMULATED_ERROR_PROBABILITY = 0.02
_MIN_LIVE_PAIR_COUNT, _MAX_LIVE_PAIR_COUNT = 2, 4
_REJECTION_ERROR_PROBABILITY = 0.1
_SIZE_STEP = 2  # among `iterate_sizes`
_MAX_INVALID_COUNT = 3  # of cases whose live runs were invalid
_OPENINGS = {
    "confirmed": "Live nodes show",
    "rejected": "Live nodes do not show",
    "inconclusive": "The live pairs do not decide",
}


def decide_status(pairs: Sequence[MeasuredPair], loss_fraction: float) -> ConfirmationStatus:
    """`pairs` are the live ones, and `loss_fraction` of all simulated draws lose.

    Live timing can undo the choice of a draw, so a rejection must hold for random draws too.
    """
    loss_count, gain_count = _count_signs(pairs)
    if loss_count - gain_count >= _MIN_LIVE_PAIR_COUNT:
        return "confirmed"
    is_unlikely = (1 - loss_fraction) ** len(pairs) <= _REJECTION_ERROR_PROBABILITY
    is_rejected = not loss_count and len(pairs) >= _MIN_LIVE_PAIR_COUNT and is_unlikely
    return "rejected" if is_rejected else "inconclusive"


class RuntimeComparison:
    """Fills in `result`, and leaves the live runs in `directory`."""

    def __init__(
        self,
        result: Confirmation,
        harm: Harm,
        spec: ExperimentSpec,
        directory: Path,
        ray_address: str | None,
        report_step: Callable[[str], None],
    ) -> None:
        self._result, self._harm, self._spec = result, harm, spec
        self._ray_address, self._report_step = ray_address, report_step
        self._capacity = measure_live_capacity(directory, ray_address)
        self._path = directory / CONFIRMATION_FILE
        self._pair_directories = (directory / f"{PAIR_PREFIX}{index}" for index in count(1))

    def run_cases(self, window_s: tuple[int, int], limits: CaseLimits) -> None:
        """Prefer a short excerpt to a large one. In a small cluster, a faulty node leads more."""
        result, cases = self._result, list(iterate_cases(self._spec, window_s))
        result.summary = "The simulator shows the harm in no excerpt that the hosts can carry."
        if cases[-1].duration_s > limits.duration_s:
            result.summary = (
                f"The simulator shows the harm in no excerpt of up to {limits.duration_s} s. "
                f"With --max-duration {cases[-1].duration_s}, one begins at the run's start."
            )
        cases = [case for case in cases if case.duration_s <= limits.duration_s]
        sizes = list(enumerate(self._list_sizes(limits.node_count)))
        invalid_indexes = list[int]()
        for excerpt, (index, spec) in product(cases, sizes):
            if index <= max(invalid_indexes, default=-1):
                continue
            case = excerpt._replace(spec=spec)
            if not (simulated := self._simulate_case(case)):
                continue
            if (pairs := self._run_live_pairs(case, simulated)) is not None:
                self._summarize_case(case, simulated, pairs)
                return
            result.summary = "No case that shows the harm had valid live runs."
            invalid_indexes.append(index)
            if len(invalid_indexes) == _MAX_INVALID_COUNT:
                return

    def _list_sizes(self, max_node_count: int | None) -> list[ExperimentSpec]:
        def is_too_large(spec: ExperimentSpec) -> bool:
            if max_node_count is None:
                return not self._capacity.count_runs(spec)
            return spec.cluster.node_count > max_node_count

        sizes = list(iterate_sizes(self._spec))
        if max_node_count is None and is_too_large(self._spec):
            self._add_note(f"the hosts cannot carry {describe_size(self._spec)}")
        return list(dropwhile(is_too_large, sizes))[::_SIZE_STEP] or sizes[-1:]

    def _simulate_case(self, case: Case) -> list[MeasuredPair]:
        """Return the pairs by the index of their draw, or nothing unless they show the harm."""
        pairs: list[MeasuredPair] = []
        for pair_count in _SIMULATED_PAIR_COUNTS:
            self._report_step(f"simulating {pair_count} pairs of {case.describe_excerpt()}")
            draws = [case.build_draw(index) for index in range(len(pairs), pair_count)]
            pairs += simulate_pairs(draws, self._harm, count_available_cores())
            loss_count, gain_count = _count_signs(pairs)
            if compute_sign_probability(loss_count, gain_count) < _SIMULATED_ERROR_PROBABILITY:
                return pairs
            if loss_count <= gain_count:
                break
        self._add_note(
            f"{case.describe_excerpt()} did not show the harm: {loss_count} of {len(pairs)} "
            f"simulated pairs lost, and {gain_count} gained"
        )
        return []

    def _run_live_pairs(
        self, case: Case, simulated: list[MeasuredPair]
    ) -> list[ComparedPair] | None:
        """Return None if a run was invalid."""
        result, spec, pairs = self._result, case.spec, list[ComparedPair]()
        run_count = 1 if self._ray_address else max(1, self._capacity.count_runs(spec))
        run_count = min(run_count, spec.advisor.get_run_limit("live") or run_count)
        for indexes in _iterate_batches(simulated, run_count):
            draws = {next(self._pair_directories): case.build_draw(index) for index in indexes}
            self._report_step(f"running {', '.join(x.name for x in draws)} on live nodes")
            live = execute_live_pairs(draws, self._harm, run_count, self._ray_address)
            failed = (name for pair in live for name in pair.failed_promises)
            result.failed_promises = tuple(dict.fromkeys((*result.failed_promises, *failed)))
            write_document(self._path, result)  # an interruption must not lose a failed promise
            if reason := next((x.invalid_reason for x in live if x.invalid_reason), None):
                self._add_note(f"a live run of {describe_size(spec)} was invalid: {reason}")
                return None
            pairs += (
                ComparedPair(
                    directory=path.name,
                    window_s=draw.window_s,
                    simulated=simulated[index],
                    live=pair.values,
                )
                for index, (path, draw), pair in zip(indexes, draws.items(), live, strict=True)
            )
            if _decide_pairs(pairs, simulated) != "inconclusive":
                break
        return pairs

    def _summarize_case(
        self, case: Case, simulated: list[MeasuredPair], pairs: list[ComparedPair]
    ) -> None:
        result, spec = self._result, case.spec
        loss_count, gain_count = _count_signs(simulated)
        result.status, result.pairs = _decide_pairs(pairs, simulated), tuple(pairs)
        result.case = CaseSummary(
            node_count=spec.cluster.node_count,
            rate_per_s=spec.load.rate_per_s,
            excerpt_s=case.excerpt_s,
            simulated_count=len(simulated),
            loss_count=loss_count,
            gain_count=gain_count,
        )
        result.summary = (
            f"{_OPENINGS[result.status]} the harm: {sum(x.live.is_loss for x in pairs)} of "
            f"{len(pairs)} live pairs lose, and {loss_count} of {len(simulated)} simulated ones, "
            f"in {case.describe_excerpt()}."
        )
        if spec is not self._spec:
            self._add_note(f"the case was shrunk from {describe_size(self._spec)}")
        if spec.hardware != HardwareSpec():
            self._add_note("only the simulator applies [hardware]; live nodes have the real one")

    def _add_note(self, text: str) -> None:
        self._result.notes += (text,)


def _iterate_batches(simulated: list[MeasuredPair], run_count: int) -> Iterator[list[int]]:
    """Yield the indexes of losing draws, typical ones first, for `run_count` runs at a time."""
    indexes = [index for index, pair in enumerate(simulated) if pair.is_loss]
    typical = median(simulated[index].advised for index in indexes)
    indexes.sort(key=lambda index: abs(simulated[index].advised - typical))
    size = min(max(1, run_count // 2), _MIN_LIVE_PAIR_COUNT)
    return (indexes[start : start + size] for start in range(0, _MAX_LIVE_PAIR_COUNT, size))


def _decide_pairs(pairs: list[ComparedPair], simulated: list[MeasuredPair]) -> ConfirmationStatus:
    return decide_status([pair.live for pair in pairs], _count_signs(simulated)[0] / len(simulated))


def _count_signs(pairs: Sequence[MeasuredPair]) -> tuple[int, int]:
    return sum(pair.is_loss for pair in pairs), sum(pair.is_gain for pair in pairs)
