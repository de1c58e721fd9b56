# Testing shared syncs and default seals

A model tester tried [shared syncs](one-sync.md) and [default seals](sealing-by-default.md). No row was lost, and none was wrong.

## Found

| What | How it showed | Cure |
|---|---|---|
| A recording that lacked one piece had all its other stripes written again at every try, for good. | 16 stripes' worth of rows cost 260 orders in every 300 ticks. A large one would have kept one of the two turns. | The janitor first looks for every piece by name. |
| While nodes were lacking, each waiting recording cost commits at every try, and a warning. | 100 recordings made 800 commits in every 300 ticks, and 100 lines. | It checks nodes and room before it takes the name's lock, and rests a quarter of a tick if they are lacking. After eight warnings there is one a minute. |
| A failed sync of a directory changed no receipt, if it was for a note of rot or the mark of a sorting. | By reading, and then in a test. The kernel reports such a failure once, so a result's name could have been lost unseen. | Those count their failures too. |
| Short appends take up to 6.7 times their size, where the manual said 4. | [Measured](../docs/stripes.md#short-appends) on 14 nodes, in blocks of the file system. | None. It is a known issue. |
| A round of seals ends before the next begins, so a new recording may wait for a whole backlog. So may a drain that needs a narrower code. | By reading only. | None. `chirpdb seal` goes ahead of the queue. |

A longer pause after each failure would have cured the first two, but would also have delayed the seal once the nodes or rows were back.
A piece whose pages pass their checksums, but whose rows don't, still wastes a whole try each time.

## Held

| Trial, on real processes | Outcome |
|---|---|
| 14 nodes, only ingests and appends, with nine kills and pauses of one or two nodes | All 34 recordings came to survive three, 29 s after the last ingest. With the spares freed and three nodes killed and wiped, all 691 MiB read back. |
| 8 nodes, five users: appends, joins, amendments, drops, undrops, purges, dumps, loads, moves, checks and jobs, each within a second or so of the last | All 142 were proven with no command, and read back with two nodes killed. |
| An upgrade of 40 recordings from 0.4.0; a resumed and a repeated ingest; a node's removal; a restore with loss, of a backup taken amid seals; a removal down to seven | All 48 read back. |
| The scrubber and a reread, of files that the page cache held | The kernel counted every byte as read from the device. |

Shared syncs were otherwise judged by reading. No real power was cut, and no disk was really filled.

## The tests that changed

The 91 tests of `store` that run the janitor, and once had default seals off, passed five times each. In 29 the janitor takes up a seal that it once left.
With take-up disabled, those of them that are named for it still fail, but for `TestARestoredRecordingTakesUpItsStripesThoughItsOldPagesAreLeft`, which passes so with default seals off too.
The deleted test of marks was the only one of the pause after a failed try, which has a test again.
