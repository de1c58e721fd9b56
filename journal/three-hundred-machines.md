# Three hundred machines, second try

**Problem.** [On 300 one-core machines](sixty-users-on-machines.md) a core did 27% of the work that it does among 16, the catalog once stalled for 30 s, and `cluster status` once gave a wrong alarm.

The runs here are `bench stream --log2 28 --users 37` on 300 such machines, once each, for 25 to 35 s after a warm-up. The base on 16 of the same machines was 122 jobs an hour for each core, before any change.
It was not run again afterwards, though other work on the kernels and the planner went in meanwhile. The probe did not fall: its medians were 107 MB/s and 243 million samples a second on 16, and 118 and 283 on 300, in groups of 15.

## The rate

Each row adds to the one above.

| Change | Signals | Jobs an hour for each core | GB that a usual job moved |
|---|---|---|---|
| Before | 1; 3 | 31.5; 33.7 | 2 to 4 |
| Short signals in runs, and caches on the job's own nodes | 1; 3 | 56.8; 52.1 | 1.7, or 2.5 to 3 if copies were sent |
| Thefts pay for the delay to others | 1 | 56.5 | 0.35, or 2.1 if sent |
| (The same, with second copies forced to be computed) | 1; 10 | 79.7; 81.3 | 0.4 |
| Work counts links beside processors | 3; 19 | 109; 73.8 | 0.3; 0.4 |
| The leanest cut is offered beside the quickest | 10 | 99.0 | 0.3 |

**It was the system, and not the benchmark.** The guess had been that like jobs need signals in proportion to the nodes. But at every step one signal did about as well as ten. Many signals do a little worse, since each must fill its own caches.

**A short signal had no narrow plan near its rows.** With under two pieces for each node it was dealt a piece at a time, with second copies at random, so 64 pieces lay on 107 nodes. Any narrower plan fetched everything.
It now lies in runs of two on as many consecutive nodes as that takes. These are the model's prices of staying at the rows, for 2^28 samples at DM 71 on 75 two-core nodes:

| Pieces in a run | Scattered | 1 | **2** | 4 | 8 |
|---|---|---|---|---|---|
| Seconds on an idle cluster | 0.66 | 0.69 | 0.81 | 0.94 | 1.32 |
| Node-seconds of work | 19.0 | 18.8 | 12.4 | 10.3 | 8.8 |

So a lone small job is predicted to lose a fifth, and a busy cluster to gain a third. That was not measured on 75 machines. The nodes are consecutive so that signals share most of their nodes or none; random sets were not tried.

**A popular signal could not gain from a cache.** Each piece had one home in the whole cluster, and for every short signal those were the same first nodes. The admitter also gave such a job whichever nodes were free, and not the homes.
Now the homes are the job's own nodes, and the admitter remembers each such set. Sets of one width never overlap, and the later jobs that share the price of a fill are divided among the sets. Without those two, by arithmetic, nearly every job would fill.
A plan that needs rows from holders also waits for what they must send first. The first version offered caches only where the other nodes outnumbered the holders, and so gave none on 64 machines.

**Thefts moved twenty times what the plan did.** A job that was priced at 71 MiB moved 1.7 GB. Its nodes wait behind earlier jobs for different times, so each in turn seems very slow, and a thief that seems idle has other jobs' work to do.
A theft's transfer is now priced with the same delay to others as the plan was. That alone gained nothing, because two jobs in three then chose to send their second copies. A hundred times that price gave 60.9, so nearly all the gain is had.
The cost is that a hogged node on a busy cluster is relieved later. That was not measured.

**Sending was underpriced.** Work was the most of processors, disks and links, by which a sent copy tied with a computed one. Forcing the computed one gave 40% more jobs. Work is now the root of the sum of the squares of processors and links. That form is a guess which leans the right way.
`BenchmarkTraffic` takes the predicted work for the real one, so by that change alone its jobs an hour went from 5,630 to 4,640. Its figures before and after cannot be compared.

**The cut was chosen for an idle cluster.** The runs at 74 to 81 had 1,433 tasks and kept 4 GB of series, and the one at 109 happened to have 209 tasks and none, mostly on 64 nodes and not 32. The model has the first 11% quicker, for 6% more work, and the admitter never saw the second.
The real difference in work is nearer 35%, so series and tasks are still underpriced.

## The catalog is now the limit

At 8 to 9 jobs a second the other nodes are 20 to 60% idle, and **the leader's one core is never idle**, with no task on it. Its process has 28%, the tunnel 17% and the host 25%. Followers are 80% idle.
So planning takes 0.8 s and a commit 0.5, against 0.23 and 0.09 when there were a third as many jobs. At 4.7 jobs a second it took, each second:

| Calls | |
|---|---|
| 300 | renewals |
| 69 | nodes asking whose files to collect, which they now do half as often at 300, and a quarter at 1,000 |
| 54 | commits |
| 33 | checks of credentials |
| about 150 | other reads, over half of them for the benchmark's own checks and drops |

Sending reads to the followers was not built. Each would start its own rounds of heartbeats at the leader, where one batch now serves all. One follower for all reads might halve the leader's work.

## The stall

It came back in part. A shell command ran on the busy leader's machine, which is the likely cause, and within 2 s every member had 600 to 800 more connections. Commits took up to 8 s, and the load moved to another member. No lease lapsed this time.

Once the leader is half a second late, every node repeats its calls at the other members, and dials each. etcd passes every renewal on to the leader over a connection of its own, and closes that if the client has given up.
So a slow leader is sent hundreds of handshakes, just as its followers are. The budget on repeats did not cover dials. In the first stall the members could also hold pieces that every job read, which is a likely start for the same thing.

- A follower now passes on eight renewals at a time, and sees them through.
- A repeat that needs a new connection draws on a budget of 100 a second for the whole cluster. Its first dials [were later raised](reading-again.md).
- A short signal is not stored on the spared nodes, and they run no task at their rows.

`BenchmarkSlowLeader` lets the leader of 300 clients run for a millisecond in each half second. These are the new connections after six seconds, in three runs on a busy machine:

| | To the leader | To four followers |
|---|---|---|
| Before | 235, 375, 160 | 1,380, 1,269, 521 |
| Renewals queued | 63, 51, 54 | 657, 375, 984 |
| And dials budgeted | 38, 31, 41 | 272, 183, 428 |

The first two changes came after the machines had gone, so **they have not been run on them**. Without them, the leader was killed under load, no other node was taken for dead, and jobs were committing again at the usual rate within about 15 s.

## `cluster status`

It asked one node for the cluster's health, took its first answer, and called any failure a lost catalog. A node whose catalog is only slow refuses after 5 s, and then at once. It now asks up to four times, and gives the real cause.
That is from reading the code: about 30 calls after kills on 64 and 300 machines all succeeded. With a node down they took 3 to 14 s, since every node then labels its files, which takes a call to the catalog.

## Transposes

They had seemed slower than version 0.2.0's. In turn on the same 16 machines, the old gave 36.1, 34.4 and 30.3 jobs an hour for each core, and the new 37.6 and 37.4. Each run had only six or seven jobs.

## A thousand machines

One core cannot lead them: like jobs would be 30 a second. Give the first six machines four cores or more, and list them first.

    chirpdb cluster init --dir D --hosts H0,H1,...,H999 --segments-per-node 1
    chirpdb bench probe --json --self I H... > probe-I.json    # on every machine at once, in groups of 15
    chirpdb node --dir /var/lib/chirpdb                        # on machine I, with a copy of D/nodes/I
    chirpdb --cluster D cluster status                         # until all are up
    chirpdb --cluster D bench stream --log2 28 --users 125 --signals 3 --warmup 30s --for 35s
    chirpdb --cluster D bench stream --log2 28 --users 125 --signals 30 --warmup 30s --for 35s

Run the same first on 16 of the machines, with two users and one signal. In a third stream, kill a node that has tasks, and then the catalog's leader, and run `cluster status` meanwhile.
Watch the leader's idle time and its count of sockets. The admitter took a seventh of a core at 9 jobs a second on 300, and its work for each job grows with the nodes.

At 1,000 nodes the planner took 32 to 43 ms of a core for 2^28 samples. It now stops widening a plan once that has made it slower, and takes about 20. For 2^33 it takes 25 to 50 either way, and the admitter 2.4 ms (`BenchmarkRealJobs`, `BenchmarkPlace`).
