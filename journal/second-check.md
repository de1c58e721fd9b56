# Checking the promises after the redesign

The catalog, storage, scheduler, admission and methods had all been replaced, and several fault tests with them. This check was made
without having written any of that. It compared each changed test with that of 0.2.0, reran the scripts that had shown 0.2.0's faults, and upgraded a cluster.

## Found and mended

- **Congestion evicted healthy holders again.** The new eviction rule had dropped the test's congested case. Put back, it failed: a node was evicted though
  all were accused alike. A holder must again have four times the others' mean of complaints.
- **A job that was running at an upgrade kept 0.2.0's plan.** Four of them ended as done at 97 of 157 tasks, since the record's stages were not
  the program's. Such a job is now planned again, once.
- **A sound submission failed with `conflict`** during a partial cut: its grant did not fit the submitting node's view, five times running. Clients don't retry that kind.
  It is now `unavailable`. That was the only broken promise in two runs of the extended harness, with all 31 faults and 414 finished jobs.

## Tests that had changed

| Test | Verdict |
|---|---|
| The workload's drops | Weaker: plain `drop` was never called. Results are now dropped plainly, and recordings purged, trashed or undropped. |
| `rot` | As strict: a file must be as it was, byte for byte, or gone. |
| `amnesia`, `no-majority` | As strict, for rosters of any size. `no-majority` stops the fewest members that break a majority. |
| `both-copies` | As strict from five nodes, which it needed before too. |
| The witnesses' three counterexamples | Now in `internal/cluster/host/old_disks_test.go`, on real members. All passed at once. |
| The slow node | The old test passes unchanged, and is back. |
| Eviction | A slow holder goes after 4 s where it went after 2. That is the new rule's price. |
| The packed signal | **Weaker, and left so.** In simulation 0.2.0 took 4.13 s at 25 MB/s and 2.69 s at 200 MB/s. [Stretches](stretches.md) take 27.9 and 3.75 s, and the test's bound moved with them. |

## By script

- Five nodes of 0.2.0 with 1.1 GB on disk, an open ingest, and queued and running jobs were upgraded. All eight versions that were compared kept their
  checksums, five were exported and kept every byte, and old keys returned their jobs.
- With every log and one node's disk gone, `--accept-loss --without` restored the backup and deleted no file. Both later versions came back from lost and found with their checksums.
- A piece deleted in both copies was healed by ingesting the original. `accept-loss` made another a gap, over which fine channels matched the reference.

## A wrong guess

Two runs of the extended harness had a client stuck in the read of a result, and then lost their catalog. That was put down to a loaded machine, and wrongly.
The reference asks for every gap from far before a signal to far after it, and the harness's noise had no ends, so the list of its gaps
grew until memory ran out. Its gaps now stop at the recording's ends.

## After the last fixes

The every-fault test then failed once more, at seed 1, where a partial cut left node 1 with only the driver's node in reach.

| What broke | Why | The fix |
|---|---|---|
| Three jobs failed after 45 s | Their only worker could reach the driver but neither copy of the rows. The old planner chose nodes again at each try. The new one replaced only nodes that the driver could not reach. | A try that can run no task marks its nodes, and the next takes others. |
| `info NAME` said not found, though an earlier version existed | It now reads pages after it has found the latest version, and that one was dropped in between. | It looks the name up again. This has no test but the harness. |

The test and its seed are unchanged, and passed after these. So did `faults run --seed 9203 --nodes 6 --faults partial,pause,kill --rounds 5`,
with 599 jobs done. `faults run --seed 9201 --nodes 5`, with 34 faults of every kind and 891 jobs done, had passed just before them.
These three runs were made by the author of the two fixes, with the independent checker unchanged.

Someone who wrote none of the code then ran `faults run --seed 9301 --nodes 7 --rebalancer`: 35 faults of 32 kinds, 1,125 jobs done, and every promise kept.
Two small fixes came later: a panic in the survey of a version with no inner pages, and a refusal in the DADA reader.
