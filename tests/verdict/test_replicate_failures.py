from msgspec.structs import replace

import gact
from gact.checks.results import PromiseResult
from gact.verdict.assessment import Assessment
from gact.verdict.summary import load_summary
from tests.verdict.test_intermittent_harms import build_spec


def test_harm_of_a_failed_promise_describes_the_run_that_failed(tmp_path):
    spec = build_spec(2000, seed=1)
    gact.run_experiment(spec, tmp_path, "sim")
    advised, control = (load_summary(tmp_path / arm) for arm in ("advised", "control"))
    failure = PromiseResult("fail", 1, 1, ("no commit",), 15_000_000)
    failed = replace(
        advised,
        promises=advised.promises | {"progress": failure},
        advice_in_force=[replace(item, hint="replicate") for item in advised.advice_in_force],
    )
    pairs = [(advised, control), (failed, control)]
    (harm,) = Assessment(advised, control, pairs, spec.verdict).harms["liveness"]
    assert (harm.pair_index, harm.advice_in_force.hint) == (2, "replicate")


def test_halt_of_a_replicates_advised_run_is_not_unharmed(tmp_path):
    spec = build_spec(2000, "full", seed=1)
    gact.run_experiment(spec, tmp_path, "sim")
    advised, control = (load_summary(tmp_path / arm) for arm in ("advised", "control"))
    undecided = PromiseResult("not_checked", 1, note="progress is undecided")
    halted, halted_control = (
        replace(run, promises=run.promises | {"progress": undecided}) for run in (advised, control)
    )

    def assess_pair(*pair):
        pairs = [(advised, control), pair]
        return Assessment(advised, control, pairs, spec.verdict).results["liveness"]

    assert assess_pair(halted, halted_control).status == "unharmed"
    result = assess_pair(halted, control)
    assert (result.status, result.reason) == ("inconclusive", "replicate 2: progress is undecided")
