# One wide cache

**Problem.** Most of a crowd's jobs read packed recordings. Each job that the admitter placed by `cache` filled caches on its own nodes, and the admitter remembered those sets.
Under load the sets were narrow, so a popular recording's jobs queued on the same 4 or 8 nodes, and jobs of another width could not use them. One recording of 2^33 samples took 20 s for its first job, and 30 s for its second.

**Now** a recording has one ring of homes, recorded in the catalog beside its count of jobs. The planner prices it as an even recording on that ring. Admission and scheduling know nothing of caches. [The manual](../docs/planning.md#caches) has the rules.

**It ends the slow second job, and spreads the sending of rows. It does not halve a crowd's bytes, which was the aim, since few of those are rows.**

## Why the second job was slower

The run's logs were not kept. These are the planner and admitter of 0.4.0, on 75 nodes, with 2^33 samples on six of them. A set was used only by a plan of exactly its width, and the only widths were powers of two and all the sound nodes.

| Between the jobs | The second job | Predicted, s |
|---|---|---|
| Nothing changes | reads the caches | 8.4 |
| A node that was unsound or down for the first comes back | fills new caches, or rebalances if its user may | 24.9 |
| The admitter changes | fills new caches | 24.9 |

So one node's return was enough. A ring is now kept until a new one would be a quarter wider. The model gives 22.4 s and then 4.6, 4.7 and 4.9, against 4.8 for an even recording.

## Each step, in the model

These are `bench/model` with the scheduler of 0.4.0: medians of seeds 1 to 3. The model has no filling ahead of jobs, so every fill is counted in them.

| | `crowd`: p50, p95, bytes a sample | `heavy` |
|---|---|---|
| Narrow sets | 2.9, 8.6, 5.3 | 3.7, 10.4, 10.7 |
| One ring, and readers ask the first home | 4.3, 11.4, 8.8 | 3.2, 10.3, 13.7 |
| They ask the more promising home, and a scattered recording's hot spot is priced | 3.3, 8.8, 8.8 | 2.9, 9.2, 13.5 |
| They keep what they fetch | 2.7, 7.3, 7.8 | 2.9, 8.8, 13.0 |
| The planner expects that | 2.3, 6.6, 6.6 | 2.9, 9.0, 12.8 |
| As built: only where keeping pays | 2.2, 6.9, 6.6 | 2.8, 9.3, 12.9 |

**The wrong guess was that a wide cache moves fewer bytes than narrow ones.** The trial that promised 13.3 to 3.4 set it against no cache, on eight nodes. A narrow set had given a narrow job all its rows at home, and such a job sends few series.
With one ring alone, that job fetches every row twice, and meets every hogged home. Keeping wins some of that back, with no directory and no affinity: a node has a given piece after about half as many jobs as there are nodes.
It also replaces the several sets that a popular short signal had on hundreds of nodes. That was not run at such a size.

## On real processes

45 nodes of a third of a core each, on 16 shared cores, ran 108 jobs in 48 s. Each figure is one run, with the scheduler of 0.4.0. The links' own counters include fills and all other traffic.

| Seed 1 | p50, p95, worst | Bytes a sample: jobs' count, links' |
|---|---|---|
| 0.4.0 | 1.89, 5.72, 8.20 | 10.7, 11.6 |
| One ring | 1.69, 4.70, 7.92 | 11.7, 12.6 |
| And keeping | 1.97, 5.40, 8.74 | 10.5, 11.6 |
| Narrow sets, on a later build with cheaper calls | 1.29, 3.49, 5.91 | 10.4, 11.3 |
| That build with one ring, keeping, and filling at close | 1.34, 4.41, 6.84 | 11.3, 12.0 |
| The same, with the [mistakes](#mistakes) mended | 1.55, 4.13, 6.44 | 11.1, 11.8 |
| Seed 2: narrow sets on the later build | 2.00, 6.04, 8.55 | 12.3, 13.2 |
| Seed 2: as built | 1.47, 5.03, 8.31 | 10.6, 11.3 |

**One seed lost a sixth and the other gained as much, so these show no gain.** The slowest jobs were queued for about half of their time. With one ring the admitter ran a third as many jobs on 11 nodes or fewer, since narrow plans had lost their free rows.

Filling at close moved a further 1.1 to 1.4 GB before the jobs began, which is 0.3 to 0.5 bytes for each of their samples.

| A job with a sweep of 0.12 to 0.22 of its length | Rows | Series and second copy |
|---|---|---|
| On 29 to 45 nodes | 0.2 to 1.6 | 11 to 14 |
| On 4, with both copies computed | 3.4 to 4.0 | 0.5 to 1.3 |

So only narrow jobs can halve the bytes, and no cache of rows helps a wide one further. A packed recording took 1.18 times an even one's time under `--placement stay`, which reads no cache.

## Mistakes

- **The ledger priced cached plans with the rows on their holders.** It solves only the quickest plans, so those looked twice as slow, and 2^33 samples ran on 32 nodes in 10 s. The crowds' small jobs hardly showed it.
- **A cache that filled behind a job was recorded at once.** The next job then waited for it: 9.0 s after 6.3, in the model. It is now recorded when it is full. On nodes that never rest it may never be, and jobs then read the holders as before.
- **A cold home and a stalled one looked alike,** so a reader either waited 10 s or dragged the rows from their holders again. A home now says within 0.1 s that it is filling, and only then is it waited for.
- A signal's short last piece was taken for a batch of its own length, and so had a home at random.

## Filters

A crowd's filters sent 64 to 77 bytes a sample, where [28 was expected](stored-responses.md). Their lengths have large prime factors, so each is two convolutions of twice the length. Of one job's 72, four exchanges took 45, the second copy 6, and the signal 4. The response took about 16: it was read from afar, and then dealt.

**A response is not kept as it was dealt.** Its stripes depend on the job's width, and would have to meet the same nodes, which a crowd's three filters never did. Reading stored stripes in place would have served about one of the three, and saved 8 bytes.
A popular filter's nodes do keep the response's pieces. The real cure is to store the transform of the response's kernel at the longer length, which makes one convolution of the two. Neither was built. [A simpler cure](rough-lengths.md) was.

## A sealed recording's first job

15 nodes on 16 cores, links of 350 Mbit/s, and 2^28 samples with a sweep of 2^23.

| Seconds | | Bytes a sample |
|---|---|---|
| With a spare | 2.18, 1.28, 1.22 | 1.6, 1.0, 0.9 |
| With none, as planned | 2.68, 2.39 | 3.7, 3.4 |
| With none, by `--placement stay` | 2.38 | 3.5 |
| With none, forced through a cold cache | 3.47, 2.92 | 3.9, 3.4 |
| The job after that | 1.59 | 1.5 |

**The aim of 1.3 times is missed: by the medians it is 1.9, and 2.5 through the cache.** No cache helps a first job, which must move the second twins' rows once whatever becomes of them. The rows that it fetched take 1.3 s of each link alone, as long as the whole job with a spare.
To come near that, a node would have to fetch for its far run while it computes its own. So the planner leaves the first job alone, and has the cache filled behind it if that pays.
