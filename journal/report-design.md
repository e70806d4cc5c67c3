# The HTML report

## Problem

One offline file has to hold 400 experiments of 1,800 s and two runs each, and open in under 3 s.

## Design

Plotly's bundle is 4.7 MB. Opening the demo's report directly on a chart took 2.0 s, against 0.4 s
for the page without one. So the campaign view, confidence intervals included, is plain HTML and
CSS, and both Plotly and each experiment's view are gzip payloads that are decoded on the first
click. Series are cut to 160,000 points per column over the whole campaign, with the maximum for
latencies, because a mean would hide the peaks that the reader is looking for.

With 380 finished experiments (38 real results of 31 nodes and 1,800 s, each linked ten times), on a
32-core VM at a load average of 150: written in 10.7 s, 6.0 MB, opened in 0.86 s in headless
Chromium, or in 2.9 s directly on an experiment's charts.

Plotly interprets markup in its labels, so it receives numbers and our own enumerations only.

## Wrong first versions, found in screenshots

- The worst cases were simply the first eight experiments, and the repeats of one scenario filled
  the list. They are now grouped by scenario, advisor and guard.
- A failed promise was described by the verdict's warnings, which were about something else.
- The heat map used only the times that had data, so Plotly would stretch the neighbouring cells
  over an outage, and each cell was half a step early. It is now a full grid.
- Faults were red, like harm.

## Statistics

Treating each experiment as a sample would narrow the intervals falsely, because experiments with one
seed share their load and often their control. A seed is one sample. Ablations are never pooled with
the full guard: one storm with the guard off would dominate the mean.

## The rules at bfa1273

In a large campaign one point covers several seconds. It then has the latency of its worst second,
so that no peak is hidden. `gact report DIR/experiments/ID` gives one point per second for up to an
hour.

If an experiment's `timeseries.parquet`, `modes.parquet` or manifest is missing or damaged, the
campaign's report lacks only that experiment's charts. `series.json` holds the digests of both tables,
and `gact check` rebuilds them. Results of earlier versions keep their stored verdicts, and lack the
metrics that those versions did not measure.

The report shows a value of `advisor.options` only if the experiment's `sweep` or `cases` sets it.
If an external advisor has any other option, the report also omits its error messages and the text
of its hints, which could quote the value. The same holds for the values in `advisor.argv`, swept or
not. The program, scripts, other paths and the names of flags and options are shown. The result
tables omit the values in `argv` but have the options, and `verdict.json` is not redacted.

Two experiments are a pair if they differ only in the design and in their names. Each design is compared
with the first one that it has pairs with, or with `--baseline LABEL`. The result is the ratio of the two
advised runs, for each scenario and for all together, so it needs no controls. `better` or `worse` marks an
interval that excludes no change. Advisors are compared under each policy separately, and policies under
each advisor. Experiments without a counterpart, and those whose advisor failed or whose faults never started, are counted and left out.

| Section | Content |
|---|---|
| Verdicts that changed | Statuses and promises, with newly failed promises and new harms first. Experiments correspond by name, labels and sweep values. |
| Pooled effects that changed | For each scenario, advisor, node count, runtime and policy: the effects that moved by at least 5%, with an interval that excludes no change, largest first. View changes must also move by at least one. If the effect stayed but the advised runs' own value moved, as when the baseline becomes slower, that is listed. |
| In every experiment | The inputs and versions that changed throughout |
| In single experiments | For the first 20 experiments: other inputs, and pooled metrics that moved by at least 5% |

Groups are paired by seed if most of the smaller group's seeds are in both. Nights with new seeds are
compared as independent samples, which gives wider intervals. CPU and wall time appear only in `--json`.

For two runs, it prints the verdicts, inputs and metrics that differ.

## The rules at 87b7b85d

The report offers the first 16 designs as baselines, and also compares swept `cluster` keys.
