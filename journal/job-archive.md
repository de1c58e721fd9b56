# Keeping job history small

## The problem

Each ended job had a JSON record and a key in the catalog for 30 days. At six jobs a second that fills its 8 GiB in two weeks, and etcd also keeps every key in memory.
A listing from the newest walked all of them, since etcd can only sort a range that it has loaded: a million took 57 s.

## The choice

The storage design would put old jobs in pages on the segments. That leaves nothing in the catalog, but a submission must know whether its key is new. It would then either wait for two particular disks,
or need an index in the catalog anyway. The pages would also need repair, draining and restores, and hiding from every listing of signals. So that was not built.

The latest 1,000 jobs stay as they were. Older ones go into gzipped pages in the catalog, named so that the newest sorts first, with a summary of each page's users.
Keys go into 65,536 buckets, as 80 more bits of a hash and the job's ID. A submission reads its bucket beside its other reads, and commits only if that is unchanged.
A job is added to the archive before its own record is deleted, so no step needs to be atomic with another, and readers skip the double.

The pages have a budget of 1 GiB, and the oldest go first. Keys have none, since they must mean once: one whose job has gone is refused, with the job's ID.

## Measured

`BenchmarkHistory`, with one member in the same process, on a busy machine. The jobs are made up, with four stages, 60 users and random figures. Times are in ms.

| Jobs | One job | One key | The latest 100 | 100 of one user | A user with none |
|---|---|---|---|---|---|
| 10,000 | 5.0 | 0.5 | 8.7 | 107 | 1.1 |
| 100,000 | 4.3 | 1.1 | 11 | 76 | 5.5 |
| 1,000,000 | 5.6 | 0.8 | 39 | 131 | 54 |

Archiving runs at about 4,000 jobs a second. A job takes 262 bytes, and its key 25. So the budget holds 4 million jobs, which is 30 days at 1.6 a second, or 8 days at six. Thirty days of keys at six a second take 390 MB.

The last column reads every summary, so it grows until the budget is reached. A listing that the latest 1,000 jobs satisfy never opens the archive. SQL that sorts or filters the jobs by anything but their ID still reads them all.
