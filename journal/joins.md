# Joins and amendments

## The problem

A wide band comes from several recorders: 26 at Parkes. Ingest refuses a second band, so users concatenated arrays in a client and stored every sample again.
A wrong frequency or start cost a second ingest too.

## Options

| Design | For | Against |
|---|---|---|
| A manifest that lists the members' pieces, as an append lists its base's | Readers don't change. An amendment could be appended to | Every move, seal and repair of a member would have to rewrite other versions, and other users' too. Sharing between the versions of one name has already bred many bugs. Not built |
| A view in the job's recipe, like `--band` | Small | Exports, plots, SQL and Python would each need it again. Not built |
| **A record that names versions, opened in `storage/read`** | Every reader goes through a snapshot, so all get it at once. `storage/maintain` has no line about joins | Opening one reads a record for each member. An amendment can't be appended to |

A join still writes a top page, with no pieces, so the trash, holdings and lost+found treat it as any recording.
Joins nest and are not flattened: otherwise a join of somebody's amendment would name the version under it, which its owner may well have dropped.

**What keeps a member.** A pin was the first thought, since it exists. But a version that is purged and only pinned is not kept in repair. So a member that its owner's join needs stays in the trash,
and its purge is refused. A join counts itself in each member's head, which every drop reads anyway, so a name that was never joined costs no further call.

**Mixed sidebands.** The conjugate of an 8-bit −128 does not fit. Clipping it would be a wrong answer. Swapping I and Q is exact, but turns the voltages by 90°, so no user's concatenation would match.
Such a join is therefore read as floats.

**Holes.** Transposes and SQL's scans need boxes that cover the signal. A join lists its holes as pieces of no size, beside the piece before them.
At first a hole took only that piece's copies. Once the piece was sealed that was one node, and a job was refused while it was down, though every row could be decoded. A hole now takes the stripe too.

**Changing hands.** Only a join of the member's owner keeps it, so giving a join away silently lifted that, and the giver's trash then deleted the samples. Worse, an amendment's copy from the trash was such a join,
though it looked like any copy. That copy now has rows of its own. A join is given away only after its members, and a member only when it is out of the trash.

**Purging a join with its members.** SQL tries each drop as it is given, alone, and so refused the members. That check is now left to the commit, which sees them all.

## Checks

`python/tests/test_join.py` joins 26 bands with one missing, one late and one lower sideband, and compares every sample with NumPy's concatenation. Five kinds of job and a search
pass `verify` on it, and on an even join they equal the jobs on the whole array. An amendment equals a second ingest with the same options.

By hand, 70 jobs of three kinds ran on one join while a member was moved twice, another dropped, all sealed, and four of nine nodes killed in turn. Seven redid tasks, none failed,
and each result was within 1.4e-7 of the first of its kind.

## Timings

`bench/recorders/run.py joins`: 26 members of 2^23 samples, piped in batches of 8 MiB, on 6 nodes of one busy machine. The ragged join lacks a member, and has one 1 ms late.
Each cell has the least, median and most seconds of three runs, taken in turn, and then the core-seconds. The aim was 1.1 times the whole recording's time.

| Job | One recording | Join | Ragged join | MiB between nodes: one, join |
|---|---|---|---|---|
| Voltages | 1.48 1.53 1.62; 11.0 | 1.00 1.21 1.21; 8.1 | 1.13 1.18 1.29; 8.4 | 1387, 983 |
| Fold | 1.26 1.32 1.35; 7.6 | 1.02 1.20 1.75; 6.0 | 0.99 1.07 1.12; 6.3 | 555, 253 |
| Fold in 416 channels | 0.59 0.63 0.71; 4.1 | 0.62 0.62 0.67; 3.5 | 0.57 0.65 0.66; 3.7 | 442, 18 |
| Search | 0.96 1.00 1.04; 4.9 | 0.84 1.25 1.27; 4.7 | 1.04 1.14 1.36; 5.4 | 655, 365 |

The search's medians miss the aim, though its runs vary by more than that. So did members ingested from small files, whose pieces are 1 MiB: 1.14 s against 1.01 for voltages, 1.16 against 1.03 for the fold,
and 0.73 against 0.55 in 416 channels. That last job sent 574 MiB against 93, since each of its tasks took the whole band. Cutting the tasks by member gained nothing by itself,
because they still ran where their sums were kept. They now run beside the rows, and their sums are merged. A fold or a search whose sums are too large to hold that way still fetches rows.

Small files still miss the aim. These are medians on a very busy machine, where runs differed by up to six times: seconds; core-seconds.

| Members | Job | One recording | Join | Ragged join |
|---|---|---|---|---|
| 32 MiB, 7 runs | Voltages | 1.33; 8.9 | 1.34; 8.9 | 2.06; 9.5 |
| | Fold | 1.56; 6.1 | 1.41; 6.9 | 1.92; 8.4 |
| | 416 channels | 0.61; 3.6 | 0.80; 4.8 | 1.10; 4.7 |
| | Search | 0.58; 4.2 | 1.22; 5.7 | 1.13; 5.7 |
| 128 MiB, 5 runs | Fold | 3.85; 22.0 | 4.02; 22.5 | 4.91; 26.9 |
| | 416 channels | 2.12; 12.8 | 3.22; 18.8 | 3.07; 19.4 |
| | Search | 3.42; 21.8 | 3.16; 20.0 | 2.81; 21.1 |

In 416 channels the join has a task for each piece of 2 MiB: 1,664 against 128, which at the usual 4 ms a task is the whole difference. Each member's pieces lie in runs on one node,
but the planner counts runs over all the members in order of time, and so finds none. Counting them by member, and giving a task a run, has not been tried.
