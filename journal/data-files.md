# Users' latency matrices, traffic traces and preloaded keys

## Problem

A public matrix of 217 cities was refused (limit 64), an hour of rates per second needed 3,600 bursts (limit
1,000), and one missing cell printed the whole matrix. The layouts come from two published files,
`wonderproxy.csv` and `aws.csv` in relab/hotstuff (an empty corner, trailing commas, unequal directions), and
IBM Cloud's latency table (an empty diagonal). All figures below use generated files of the same size, and are
single runs on a machine with a load average of 20 to 30.

## Where the data lives

| Option | Cost |
|---|---|
| Copy the file into the results, as for advisors | Not built: identity, replay, resumption, Ray and shared controls would each need path handling. |
| Inline arrays in the specification | Not built: 47,089 indented numbers are an estimated 1 MB per copy, validated at each decoding. |
| One compressed `data:` URL (chosen) | 208 kB for the matrix and 162 kB for a day. No other module changed. A plan of 400 experiments with both has 151 MB, and takes 1.7 s to build, 3.1 s to write and 0.6 s to read. |

Storing each distinct URL once in the plan would remove most of those 151 MB, at the price of a new plan format.

## Raising the limit was not enough

The relay tree had a group per region, so with one node per city the leader sent 216 copies of each payload.
Above eight regions, nearby ones now share a group. With 217 nodes, 20,000 commands/s and 40 s:

| Bandwidth | A group per city | Shared groups |
|---|---|---|
| 2,500 Mbit/s | 2,510 ms mean latency, 19,006 commands/s | 1,035 ms, 20,027/s |
| 500 Mbit/s | 40,451 ms, 3,745/s | 1,182 ms, 20,024/s |

The verdict took every multiplier other than 1 for a burst, which would have left a trace with no quiet phase.
Only seconds above twice the mean count now. That threshold was not calibrated against false alarms.

## What to guess

Filling an empty cell from the reverse direction looks harmless, but a row that lost a cell in its middle also
ends in an empty one, and all its later values are wrong. So only an empty triangle is mirrored by default.

About 300 rewritten forms of six samples found two silent misreads in the first reader: a row that began with
`#DIV/0!` was skipped as a comment, and serial dates were read as seconds. Both are errors now. Reading the code
found a third: the status codes of an access log would have been its times.

## Inferring only what has one reading

That reader fell back to another reading whenever it did not recognize a column: a rate with an unknown name became one
request per row, `avg_loss` became the round trip, and `hour_of_day` was read in days. It now decides from a closed vocabulary.
A column must be the only one with a word of its kind, and every word of its name must be known. Anything else names a key.

| Option | Result |
|---|---|
| Polars for parsing | Not used. It fills a short row with nulls, which hides a lost cell, and its threads would start before a campaign forks. |
| `csv`, `datetime.fromisoformat` and `strptime` (chosen) | The regular expression for times and its zone arithmetic are gone. A million requests take 5 s instead of 3.7. |
| Requiring keys for every file | It would refuse the documented plain files. |

The code grew from 790 to 1,000 lines. The fallbacks are gone, but four keys, three layouts, access logs and the printed description are new.

A generator writes files from known values, with other names, extra columns, gaps, units, separators and titles. Its first 12,000
files found one misread: a symmetric matrix with an empty diagonal and no names has its first row equal to its first column, so it
looked named. Numbers are now names only if they count the columns. Of 28,000 files, 10,362 are then read, all correctly, and the rest refused.
264 rewritten forms of five samples gave no misread.

A title may contradict a unit but never supplies one, because "measured every 5 seconds" is as likely a title as "in seconds".

## One parser for all cells

Numbers and timestamps each had their own code for the rule that all fitting readings must agree, and matrices and pairs their own for missing values.
Both are now one function over a rectangular block of cells, which also locates each error. The package went from 1,003 to 869 lines, and the part that
parses from 866 to 736. What remains is mostly the documented forms; a further cut would have to refuse some of them.

Of 20,000 generated files, the new reader takes every one that the old one took, and 112 more. Of those and 24,000 others, none was misread, and neither
was any of 266 rewritten forms of five samples. 217 cities take 0.15 s instead of 0.22. A million requests take 4.4 s instead of 4.2; a regular
expression for the suffix `UTC` and two small costs per row had made that 9 s.

## Preloaded keys

Committing the keys as puts would take log time and client evidence. A genesis snapshot would need a certificate
and a checkpoint on every disk. Instead the definition is the root of the state's history, from which a table
is built only when needed, so clients and nodes with a checkpoint pay nothing. The nodes build columns; the
`validity` model executes the equivalent puts.

217 cities, a day's trace and a million preloaded keys, with 10% of the nodes losing their disks, ran 30
simulated minutes and the control in 88 s on two cores, checks and verdict included. The report took 1.5 s.

## The rules at bfa1273

The unit is the one in the time column's name or the matrix's corner. Without one it is milliseconds, provided that the largest time is
from 1 to 10,000 and no title names another unit. A message takes half the round trip of its direction. An empty cell, `-`, `-1`, `N/A`,
`NaN`, `null` and a 0 between two regions are missing values. Within one region a missing value means 2 ms; any other is an error.

A file is UTF-8 or UTF-16, and compressed with gzip if its name ends in `.gz`. Commas, semicolons, tabs,
bars or spaces separate the cells. Numbers may have a decimal comma and thousands separators. One-cell titles above
the table, `#` comments, empty rows, repeated headers and a row of totals are skipped.

An error names the file, the row and the column. What could be read in two ways is an error: `1.234`
between semicolons, dates that fit both day-first and month-first order, and times that could be a
spreadsheet's serial dates. So are a row of another width, and a quotation mark that is not closed in its row.

| Subject | Limit |
|---|---|
| A file | 10,000,000 rows of 131,072 characters, and 2 GiB of text. The first 200 rows determine its form. |
| Regions | 1,000, in a file or in `network.round_trip_ms` |
| A round trip | 0 to 10⁶ ms, rounded to 1 µs. Progress is promised in a smaller range. |
| Rates | 1,000,000 rows, each from 0 to 10¹⁵, at least 1 µs apart; 4,000,000 with their repetitions in one run |
| Requests | Over more than 10⁶ s, they are counted in 1,000,000 equal intervals at most. |
| The scaled peak, with bursts | 10⁷ commands/s |
| An experiment file with embedded data | 16 MiB |

## The rules at a10a56b5

A file is delimited text in UTF-8 or UTF-16, optionally compressed as `.gz`, of at most 10,000,000 rows, 131,072
characters per row and 2 GiB. A column, a unit or a layout is inferred only if exactly one reading fits; otherwise the
error names the key to set. Each command prints what it read. Titles, `#` comments, empty rows, repeated headers, a row
of totals and a matrix's column of remarks are skipped.

A missing direction of a pair, or a missing triangle, takes the reverse time. Repeated pairs give their median. Times
are milliseconds unless a header clearly names another unit. An empty cell, `-`, `-1`, `N/A`, `NaN`, `null` or a 0
between two regions is a missing value, which is an error, except within a region, where it means 2 ms. A matrix that is
delimited by spaces needs `-` in each empty cell, unless it is a lower triangle.

Without `rate_time_format`, a time is ISO 8601, an unambiguous date, Unix time, or a number of seconds or of the unit in
its column's name, such as `time_ms`. Times that may also be `20240131`, `203615` (HHMMSS) or minutes and seconds need
the format.

A data file is stored in its key as `data:application/zstd;version=2;keys=DIGEST;base64,...`, which is compressed JSON.
`DIGEST` covers the keys with which the file was read, so a later change of them is refused.
