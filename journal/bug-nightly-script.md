# One failure broke the later nights, or left a passing report

**Found by** a model that tested the campaigns, one that followed the manual as a user, and by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a night that failed before its plan, or with a stray file in `nights/`, every `trend` and `prune` exited with 2. | One unreadable path failed them all. | They name and skip it. If it is a started night and the latest, the gate exits with 3, so that it does not judge yesterday's night. | `test_paths_without_results_block_no_other_night` |
| After a typo in `night.toml`, the last passing `junit.xml` stayed. Cron did not find `gact`. | `set -e` ended the script at `cp`. | It first writes a report with an error, and replaces it only with a newer one. Every step runs, because pruning is what frees a full disk. The cron entry sets `PATH`. | `test_nightly_script_runs_under_cron_and_leaves_no_passing_report_after_an_error` |
| An experiment named "control" without an advisor dated its night earlier. | Its run is a hard link into the store. | Such runs date nothing, and the lock file does. | `test_run_from_the_store_does_not_date_its_night` |
| `night.json` stayed current after a new provisional verdict. | Its key had only final verdicts. | It also has the provisional ones and the progress file. | `test_summary_follows_a_provisional_verdict` |

A model that attacked the fix found that one `gact run` result among the nights still blocked `prune`. It is now skipped too.

Deleting `junit.xml` first was not enough: a second attempt on the same date would copy the night's own earlier report.

**Cost.** None measured. A start time that 0.4.0 has already stored too early stays.
