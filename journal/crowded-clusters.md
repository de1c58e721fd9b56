# A stream of transposes on a full cluster

The rules described here were replaced by [deadlines](deadlines.md).

[scale](scale.md) left a stream of 2^28 transposes at 46, 26 and 13 to 23 jobs an hour a core on 16, 75 and 231 one-core machines.
The target is 80% of the first. Every figure here is one run of 35 s with a user for each 8 nodes, and like runs differ by about 10%.

## Behind capped links on one machine

Separate machines could not be had at first, so `bench/namespaces.sh` stood in, with one core a node and every job 16 nodes wide.
It is bound by links and not by processors, but it showed the same loss.

| Nodes, link, size | Variant | Jobs an hour a core | Share of 16 nodes' |
|---|---|---|---|
| 16, 200 Mbit/s, 2^27 | | 28.2 | |
| 75 | Relay, admission two deep, least busy nodes | 18.6, 17.5 | 64% |
| 75 | Blocks, the last 11 nodes made up to 16 | 18.4 | 65% |
| 75 | Whole blocks only, so 11 nodes run nothing | 20.6 | 73% |
| 16, 100 Mbit/s, 2^26 | | 26.2 | |
| 134 | As before this work | 17.6 | 67% |
| 134 | Whole blocks, admission two deep, gather at the rows | 19.1 | 73% |
| 134 | The same, and gather tasks go first | 20.3 | 77% |
| 134 | Whole blocks, admission two deep, relay | 21.3, 21.9 | 82% |

The variants are in "Give a transpose a whole block on a crowded cluster, and let tasks at the data go first", behind environment variables.

- **Blocks.** Timelines showed each job on three or four blocks of 16. Once one job straddles two, the least busy nodes are
  scattered for the next, and every barrier waits for whichever other job is in the way. Leaving 15% of the nodes idle beat using them.
  A block needs three quarters of its nodes, so that hogs do not rule out most blocks. A descent of the tree of halves was not built:
  it has no ties, so jobs planned at one moment would all go the same way.
- **Admission** let jobs fill the nodes 1.5 times. For jobs as wide as the cluster that already meant two at once. Narrow ones queued for 1 s
  at the median and 12 s at p95, and half of the nodes had no second job for their barriers. It is now 2. Its own share of the gain was not measured.
- **Gather tasks waited behind older jobs** on each holder, since tasks go by their job's due time. With their own, the stage fell from 3.3 s to 1.0.
  It is kept for the jobs that do not relay.
- **Relay.** The job's own nodes read whole pieces and cut them up. That is 10% more bytes, but 64 large reads in place of some 2,000 pairs of nodes, and the holders
  never join the job. It won even here, where bytes are the limit. With idle holders the model prices it a fifth slower, so it is a rule for busy ones.

## On separate machines

| Machines | Change | Jobs an hour a core |
|---|---|---|
| 16 | Width 16 | 36.0 |
| 16 | The planner's width, on the last code, for 45 s | 28.8 |
| 75 | The above, width 16 | 21.3, 19.4 |
| 75 | Second copies forced to be computed | 23.7 |
| 75 | **The planner's own width** | **12.1** |
| 75 | Widths kept to a share, by a job's work | the catalog was lost |
| 75 | Widths by a job's memory; the catalog's nodes spared; computed copies favoured | 24.8 |
| 300 | The same | 20.3 |
| 300 | At most 64 wide, slower watching, and a warm-up of 50 s for 20 | 29.0 |
| 1,000 | The same ([thousand-machines](thousand-machines.md)) | 21.6 |

**Forcing the width had hidden the worst fault.** Every earlier stream had `--width 16`. Left alone, the first jobs took the whole cluster, the rest
queued for 14 s at the median, and the planner, which did not see the queue, went wide again. Showing it the queue was not enough: in a simulated loop it
still chose 32, since it prices a shared node as evenly slower. So there is now a rule. Its first form told rivals by their work, and a wide plan escaped it by being three
times as much work. Memory does not depend on the width.

That first form also put a job on four idle nodes, which were the catalog's. They grew to 1.4 to 2 GB each, and the catalog had no leader for long enough
to fail a client. So the rule also counts against too narrow a plan, and one-core clusters spare the catalog's nodes from 60, where I had first said 120.
**Below that size a heavy job can still starve the catalog of one-core machines.** That costs time, not data.

The model prices sent and computed copies alike there, and its margin tipped it to sent. But a sent copy goes to another job's node, and waits.

**The machines are much of what is left.** A plain all-to-all in groups of 16 gave 116 MB/s with one group busy, and 91, 97 and 85 with 4, 18 and 62.
Stolen time was 15 to 20%. Measured against that, the stream keeps 88%, 97% and 82% of its 16-node rate at 75, 300 and 1,000. I had not thought
to measure this before, and had laid all of the fall on the system. At 75, whole blocks can use only 64 nodes.

On 16 machines two users are too few for the rule, and the planner's own choice there, of 8 nodes for some jobs, was a fifth worse than 16. That is not fixed.

## On a small cluster

Four nodes on one quiet machine, with the code before and after in turn. The worse runs are given too.

| Case | Before | After |
|---|---|---|
| 2^28, blocks, seconds | 1.55, 1.07, 1.08 | 1.17, 1.25, 1.22 |
| The same, six more rounds | 1.02 to 1.29, median 1.23 | 1.00 to 1.32, median 1.19 |
| 2^28, transposes | 1.92, 1.53, 1.51 | 1.66, 1.71, 1.59 |
| `bench mixed --log2 22,24,26 --for 15s`: worst p95 over a job alone | 4.5, 4.2, 3.1 | 3.8, 6.1, 4.9 |
| The same for 40 s | 3.4, 5.3, 5.3, 5.0 | 7.1, 5.1, 7.1, 4.5 |

The mix seemed to have got worse: the median of its seven runs went from 4.5 to 5.1, and the three worst were all of the new code. I suspected admission
two deep, and a large job's first stage now passing small jobs. So I built each the other way, and ran all four in turn, nine times, with `--for 20s`.

| Build | Worst p95 over a job alone: median (range) | p95 at 2^22, ms |
|---|---|---|
| Before (`878d32e`) | 4.71 (3.25-7.43) | 267 |
| After (`a943bdd`) | 4.49 (3.59-9.34) | 254 |
| After, admitting 1.5 deep | 4.78 (3.82-7.03) | 285 |
| After, with no priority for first stages | 4.38 (3.43-5.19) | 256 |

**No loss is shown, and nothing was changed.** Seven runs were too few for a figure that varies twofold. The two worst runs, 8.3 and 9.3, were again
of the new code, the second while the host was stealing much of the time, so a longer tail is not ruled out. The sixty users on 75 two-core machines were not measured again.

## Packed signals on wide jobs

I had guessed that a holder's replies needed a bound. A limit on writers would do nothing, since a whole reply fits in a socket's buffer. Relay
was the other way, as the driver already paces reads from a holder.

| Where | Plan | Seconds |
|---|---|---|
| 134 nodes behind 100 Mbit/s, 2^28, 128 wide | Gather at the rows | 22.0, 13.3, 17.0 |
| | Relay | 25.0, 20.2, 23.8 |
| 300 machines, 2^30 | Gather at the rows, 256 wide | 57.8 |
| | Relay, 127 wide, then 256 and 228 | 20.2, 28.4, 35.9 |
| | Gather at the rows, 64 wide, slower watching, with hogs | 15.4, 16.8, 19.2, 22.2 |

Relay loses where links are the limit. At first it lost by more (13 s against 7 at 2^27), because second attempts read the same rows again from the same
six links; those now run only for stuck tasks. It wins where a one-core holder is asked by hundreds. But the real fault was the width. In all three jobs over 200 wide the
**driver** fell silent and was replaced, with its core full. By my reading of the code it pings each worker twice a second, and a late ping opens another connection, so
falling behind adds handshakes. No profile was taken. A transpose now keeps to 64 nodes a core unless it is very large, and large clusters watch more slowly.
They went in together. No node was wrongly taken for dead afterwards. Packed relay remains for jobs such as 2^33, on which it has not been run.

Left: in five of the seven later packed jobs a node was evicted as slow, and its tiles remade. All were holders. Those jobs' column stage took 5.6 to 15 s, against 3.5 and 6.1 s
in the other two. Whether eviction is the cause or the cure was not tested.

## Planning under 100 ms

Planning and commit take 106 to 232 ms on 300 and 1,000 one-core machines, against 42 to 68 on 16. Cold connections were the first suspect, and a picture now opens 16 a core at most.
The figures did not move, since the timed jobs were warm already. What grows is 80 requests through the tunnel, and pricing: 14 ms at 1,000 nodes on a quicker core than these.
Asking half as many nodes might save 25 ms, but a hog that is missed costs seconds, so that was not done.

## A wrong guess about idle machines

After work, idle machines showed 7% of system time. I blamed TCP keep-alives on hundreds of connections, and made them four times rarer. It fell to 6%, and stayed there
after a restart with no connections. It is the tunnel's own. The rarer keep-alive then [stalled reads](final-check.md#the-fourth-check), and is now kept only for large clusters.
