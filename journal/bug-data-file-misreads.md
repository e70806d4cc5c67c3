# Ordinary data files ran with wrong values

**Found by** a model's independent test of the inputs, with 13 files, and a public log with an HHMMSS column.

| Symptom | Cause | Fix |
|---|---|---|
| `RTT (mS)` was seconds, `usecs` milliseconds. | The split at capitals cut the unit, and plurals were missing. | A prefixed unit is one word. An unknown word that resembles a unit is refused. |
| `US region` was microseconds, `Region(s)` seconds. | Any word of a label could be its unit. | A unit other than ms counts only if every other word is known. |
| `"70,125"` was 70125. | Commas between columns were taken to rule out decimal commas. | It is refused unless another cell decides, or all rates scale alike. |
| `20240131` and `203615` were numbers. | Dates and clocks without separators were no rivals. | They are, if they give other steps. |
| `24/03/09` started with the day. | Formats with a short year first were missing. | They are added. A reading with a gap of 300 days loses. |
| `13.30` was a fraction of a second; `mm:ss` was hours. | `fromisoformat` is lenient; the column's name was ignored. | Both are refused, as are wraps of a format's largest field. |
| A series with jitter was a list of requests. | Only exact spacing marked a series. | Near-even spacing and names such as `status_200` do too. |
| A total was a rate. | Only a few exact labels in column 1 were skipped. | The first filled cell counts, and a series refuses other summaries. |

A file above the limit is now refused while its rows are read: 5 s for a month of seconds.

**Failed attempt.** Refusing every last rate that equals the sum of the others refused the ramp 1, 1, 2, 4, with no key to accept it.

**Test.** `tests/spec/test_data_file_misreads.py`. About 270 generated re-savings of five sample files gave no wrong value.
**Cost.** Some files that were read correctly by luck now need `round_trip_unit` or `rate_time_format`.

**Later finds**, by a model's independent test of these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| `09:00-05:00` was refused. | It was taken for a range of times. | It is a range only if its end changes with its start. |
| Hours below `# requests per second` were refused. | The rate's unit was taken for that of the times. | A title about a rate gives the times no unit. |

**Test.** `test_negative_zone_and_unit_of_the_rate_leave_hours_readable`.
