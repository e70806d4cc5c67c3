# The store that nights share, and the report of a running campaign

## Problem

A control depends on no advisor, so each night ran the same controls again: one of the two runs of every pair. Each night also
kept its own copy of every advisor file, although a new checkpoint changes few of them.

## How a night refers to shared data

| Option | Result |
|---|---|
| Symbolic links into a store | A night breaks when the store is deleted or the night is moved. |
| Copies from a store | They save time and no space. |
| Reflinks | ext4 has none. |
| **Hard links** | Chosen. Each night is whole, and the link count says which entries are unused, so the store needs no list of nights and no lock. |

These were not timed against each other. The cost of hard links is that an edit in place reaches every night. Controls can be
recomputed. An advisor's files are linked only after the campaign's last job, so a first invocation never runs a shared file.

The store lies beside the output directory, because the user's cache directory is often on another file system. It is ignored if
another user may write to it. Each run has its own object directory. With one directory for all, a small file that every
control has would approach ext4's limit of 65,000 links: 100 nights of 400 controls have 40,000.

## What is reused

The key covers the control's specification, which embeds its input files, and the versions of gact's code, of Python and of the
main libraries. Every file is hashed again when it is linked, and the key is recomputed from the linked manifest. Live controls
measure the host, so they always run. So do controls with plug-ins: their source is in the specification, but the files and
packages that they read are not.

A control's entry also has its later trials, and grows when a night adds some. A verdict reads only the partners of its advised
run's forks, so further trials do not change it. Checkpoints are not stored.

A run is restored before it is scheduled. As a job with no duration, it would have distorted the forecast and the hosts' speeds.
The night's benchmark passes `--no-store`, since it measures a first night.

`benchmarks/ten_nights.py` has three seeds and a constant model file of 20 MB. Its first night ran 3 controls and took 23.9 MB.
Each later night added 3.8 MB and repeated no control. The seventh ran 12 new ones, for the replicate pairs of its harm. Its
controls are too short to show a gain in time: each good night took 18 to 21 s on a busy host.

Two campaigns and a pruning were killed with SIGKILL 37 times in all, at growing delays, and resumed. Their trace digests, liveness
verdicts and control latencies equalled those of an uninterrupted campaign, and every experiment passed its check.

## Refreshing the report

A fixed period costs too much for a large campaign or shows too little for a small one. The next refresh therefore waits for the
last one's CPU time divided by 0.5% of the cores, and for at least 10 s. It is skipped unless a verdict or a failure is new.
A worker process renders the page, so the scheduler's loop never waits for it.

The first version started a process per refresh, and charged its imports, up to 4 s, to the budget. With three workers it refreshed once
in three minutes. The worker is now reused. A refresh of 400 short experiments takes 4.1 to 6.8 s of CPU on a busy host, so 16 cores
get one about every minute at the end of such a campaign. Nearly half of it renders the experiments' pages, which could be cached.

## Sideways scrolling

Making each wide table its own scroll container removed the page's scroll bar, but also the sticky headers. Narrower cells
below 1,440 px keep both.
