# Proving storage's guards

**Problem.** A model's review removed ten of storage's safety guards, and the tests passed without seven. One of those keeps an acknowledged batch from being lost.
Storage was about to be rebuilt on them.

**What was counted.** Every condition of a commit and every check before a deletion in `internal/storage`, found by reading, and the conditions of a job's commit and checkpoint: 148 at the time.
`grep -r //guard: internal` lists them. Nothing finds a guard that nobody has marked.

**How a guard is removed.**

| Option | Verdict |
|---|---|
| Patches | Not built. They go stale with each refactoring. |
| A switch in the source, under a build tag | Not built. It puts a call around each guard, and one wrong build ships it. |
| A comment, and one build for each guard | Not built. Each would compile three packages and link etcd. |
| A comment, and one overlay in which every guard can be switched off | Chosen. All 148 took 113 s on five busy cores, or 160 processor-seconds. |

The comment gives the guard a name, and the test cites that. Had it named the test, each new or renamed test would have changed the source.

**How a race is staged.** A `catalog.Tracer` on the context holds one commit while the test acts. That costs the product one look at the context in each call.
An interceptor in the test's etcd would have cost it nothing, but the client repeats a slow commit and gives up after 8 s, so a busy machine would have failed such tests.
The new tests take about 4 s together.

**Two strengths of proof.** Most tests let a real rival overtake the commit, and see the harm: a lost batch, a drop undone, a wrong count of references.
Those named `TestWhat...DependsOn` only write one key again, and see the commit refused. They are mostly for conditions that overlap. A drop changes a close's record, head and writer together, so any one of the three would stop it.
No such condition was deleted: each covers a key that its commit read or overwrites, and that rule is easier to check than the overlaps.

Two checks only save work, and are proved with their backstops: `collect-skips-live` by `collect-live`, and `purge-skips-pinned` by `purge-unpinned`.

**Wrong guesses.**
- Of 15 older tests that seemed by their names to prove a guard, four passed without it. In both tests of one wrong clock, the node had already learnt the cluster's time, so the check of two clocks was never reached. The new ones restart it first.
- A drain does not show that a job's commit looks at its copies again, since the roster alone rules that node out. A disk that comes back empty does.
- Some of the review's seven were thought to have backstops. But each has a test that fails with only that guard removed.

The first rebuilding of storage showed both limits. Three of its new marks named tests that passed without them, which only `make guards` finds, and eight guards had no mark.

The tests found no bug in the guards themselves.
