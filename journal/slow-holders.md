# Giving up on a holder of tiles

All times are from six cores of a busy, shared machine.

## Healthy holders were evicted

On 58 real machines, whose links ranged from 145 to 240 MB/s, five jobs in eight evicted a healthy holder. The rule counted
the nodes that had ever complained of it. But when every task fetches from every node, the queue gathers at the most loaded
link however small its handicap. Complaints say which link that is, and not whether the others are idle.

Transposes of 2^27 samples on 24 nodes behind 250 Mbit/s, with one link capped. Seconds, leaving out each cluster's first
job at 180 Mbit/s. The last two rows also have merged requests for tiles.

| Rule | One link at 180 Mbit/s | One at 50 |
|---|---|---|
| Half the nodes have complained in this stage | 6.8-7.1; evicted in 2 of 3 | 7.6, 8.6 |
| Two thirds of running attempts have spent half their time waiting for it | 6.6-6.7; never | 8.0, 7.9 |
| The same, after requests were merged | 6.1-6.2; never | 11.7, 11.7: evicted late or never |
| Half of them are waiting for it, for as long as the rest of a fetch takes (kept) | 5.8-6.6; never | 7.3-8.6 |

A trace of the third row showed about 60% of attempts waiting for the slow holder all through a stage, but never more than
40% for half their time. A link at a fifth of the speed still costs about 1.3 times, since a second passes before it is sure.

Comparing the stage with the planner's prediction was not built. Real stages took up to 2.4 times their predictions when healthy.

## A paused node was waited for three times

A worker or the catalog's leader paused at 90% of a job [cost 6.7 s](job-engine.md). Timelines of
`faults loss --at 90 --by pause --samples 268435456` showed these waits, one after another.

| Wait | Seconds | Mend |
|---|---|---|
| Noticing the silence | 2 | none |
| Attempts that had been told to fetch from the node, and began to do so late, each waited out 2 s of their own | up to 1.5 | Dropping a node stops every attempt that needs its tiles. |
| The commit asked the node about its copies, because its lease had not yet ended | 0.6-0.95 | It is asked only about rows that have no copy within reach. |

From the pause to the commit took 3.1 to 4.8 s in six jobs before, and 2.3 to 3.3 s in six after, with commits of 0.01 to
0.29 s. The case at 2^30 was not run again. Stopping the attempts throws away those that had their tiles already, which is
one task for each slot at most.
