# The report and the trend said what their data did not

**Found by** models that read the pages and followed the manual as users.

| How it showed | Cause | Fix |
|---|---|---|
| The Recovery card said "harmed in 0 of 1" where recovery was not checked. | It counted only harms. | Without a harm, it lists the ablations' statuses. |
| Advice that was never in force had green cards and bounds, and was "rarely" in force. | Only one note read the time in advised mode. | The cards are gray, the pages say "never", and they state no bound. |
| A finding showed its episode's 14%, and the whole run's 64% only in a tooltip. An experiment's page had no bound. | | Both pages state both, and how to tighten them. |
| One bound was both 63% and 64%. | The seed bound was rounded to the nearest. | It is rounded up too. |
| Pairs were said only to tell a change from noise, and a hint was `<redacted>` for no stated reason. | The texts predate forks and redaction. | They name the forks, and the reason. |
| The trend's line of no effect was level with "+5.0%". Clipped intervals had no mark, and the charts no nights. | The labels were spread over a box that was not the axis. | Each label is at its value, an arrowhead marks clipping, and the first and last nights are named. |
| "1 finding regressed" stood beside "Regressions 6". | The table counted changes. | It counts findings. |

**Tests.** The last three of `tests/report/test_statements.py`, and `tests/series/test_trend_page.py`, in Chromium. The reason for
a redacted hint has none.
