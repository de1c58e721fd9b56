# Jobs on a recording in progress

An observer wants to see the pulsar while it is recorded, and jobs refused an open ingest. The difficulty is that every node opens the input for itself, at its own time, and all must cut the same tasks.

| Option | Outcome |
|---|---|
| Commit the beginning as a version of its own | It would share an open ingest's files, and race with the recorder's commits. Not built |
| Rewrite the request with `--duration` | That reads a sweep beyond the stretch, so the result would depend on how far the ingest had got on each node. Not built |
| **Record the number of samples, and cut each node's snapshot there** | Taken. The job writes nothing that the ingest depends on |

The number of samples is not enough by itself. Whether the input has gaps chooses the kind of sums, so a gap in a later batch would have given two nodes different tiles. `Snapshot.EndAt` therefore
works out all the totals again, from the manifest's own, opening one page of each level. That also gives the beginning's checksum, which `remake` compares. `verify` has no such checksum, and goes by the samples.

The job's usual hold keeps the batches through a close or a purge. For `--par`, the predictor is made five minutes longer than what has arrived, since more arrives while tempo2 runs.

`bench/recorders/run.py live` feeds a pipe 256 MB/s for 6 s, on a busy machine. With no job the recorder fell at most 140 and 95 ms behind. With folds running one after another it fell 27 ms (9 folds) and 200 ms (6).
