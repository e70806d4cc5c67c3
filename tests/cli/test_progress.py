from rich.progress import Progress

from gact.cli import progress


def test_time_left_omits_a_compilation_and_restarts_with_a_replicate_pair(monkeypatch):
    now_s, bar = 0, Progress()
    monkeypatch.setattr(progress.time, "monotonic", lambda: now_s)
    display, timings = progress.ProgressDisplay("starting", bar), []
    for step in ((1, 0), (50, 0.01), (60, 0.11), (149, 1), (150, 0.01), (160, 0.21)):
        now_s, fraction = step
        display(fraction)
        timings.append(bar.tasks[0].fields["timing"].partition("about ")[2])
    assert timings == ["", "", "1 min 29 s left", "", "", "40 s left"]
