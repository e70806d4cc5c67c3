"""Progress on standard error: a bar on a terminal, and plain lines elsewhere."""

import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from gact.report.formatting import escape_controls, escape_line, format_duration

_MIN_LINE_INTERVAL_S = 10
_MAX_LINE_INTERVAL_S = 60
_MIN_EXTRAPOLATED_FRACTION = 0.02


def format_timing(fraction: float, elapsed_s: float, remaining_s: float | None) -> str:
    timing = f"{fraction:.0%}, {format_duration(elapsed_s)} elapsed"
    return f"{timing}, about {format_duration(remaining_s)} left" if remaining_s else timing


class ProgressDisplay:
    """Call it with the completed fraction, and optionally with a new label."""

    def __init__(self, label: str, bar: Progress) -> None:
        self._label = label
        self._bar = bar
        self._task = bar.add_task(escape_line(label), total=1.0, timing="")
        self._start_s = time.monotonic()
        self._fraction, self._origin = 0.0, (self._start_s, 0.0)
        self._next_line_s: float = _MIN_LINE_INTERVAL_S

    def __call__(self, fraction: float, label: str | None = None) -> None:
        """Extrapolate from the first progress of this step: a compilation may precede that.

        A smaller `fraction` than the previous one starts a new step, such as a replicate pair.
        """
        now_s, remaining_s = time.monotonic(), None
        if fraction < self._fraction or not self._fraction:
            self._origin = now_s, fraction
        origin_s, origin_fraction = self._origin
        if fraction - origin_fraction > _MIN_EXTRAPOLATED_FRACTION:
            remaining_s = (now_s - origin_s) * (1 - fraction) / (fraction - origin_fraction)
        self.show_estimate(fraction, label, remaining_s)

    def show_estimate(self, fraction: float, label: str | None, remaining_s: float | None) -> None:
        self._label, self._fraction = escape_line(label or self._label), fraction
        elapsed_s = time.monotonic() - self._start_s
        timing = format_timing(fraction, elapsed_s, remaining_s)
        self._bar.update(self._task, completed=fraction, description=self._label, timing=timing)
        if self._bar.disable and elapsed_s >= self._next_line_s:
            interval_s = min(max(elapsed_s / 4, _MIN_LINE_INTERVAL_S), _MAX_LINE_INTERVAL_S)
            self._next_line_s = elapsed_s + interval_s
            self.print_line(f"{self._label}: {timing}")

    def print_line(self, text: str) -> None:
        self._bar.console.out(escape_controls(text), highlight=False)


@contextmanager
def show_progress(label: str) -> Iterator[ProgressDisplay]:
    bar = Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(bar_width=None),
        TextColumn("{task.fields[timing]}"),
        console=Console(stderr=True),
        disable=not sys.stderr.isatty(),
        transient=True,
        refresh_per_second=2,
    )
    with bar:
        yield ProgressDisplay(label, bar)
