# Monitoring

## The problem

With both copies of a piece rotten, no metric changed and `cluster status` exited with 0. And a slow job showed its stages' times, but not where the time went.

## Figures of the whole cluster

Counting the rows at risk asks every node, and takes up to 0.8 s with a node down. Done in each scrape of 1,000 nodes, that is a million calls a round.

| Design | Why not |
|---|---|
| The janitor surveys on a timer | It costs the same where nobody watches. |
| Only the janitor gives the figures | Someone who scrapes one node sees none, and the series move at each election. |
| Each node counts its own groups | No node knows of a group that has lost both homes, which is the case that matters. |

So any node asks the janitor, which shares one survey between all who ask. A scrape of an idle local node took 15 ms from `curl`, and 19 KB. With a node just paused, the first took 1.5 s and lacked the cluster's
figures, and the next had them. The rest after a survey was at first ten times its length with no bound. But a long survey is one that waited for a silent node, just when fresh figures matter, so it is now at most 10 s.

The survey stops at 500 versions, which it took in order of name. So with one node down, a version that had lost both copies could hide behind 500 that had lost one.
Those known to be damaged now go first. If two nodes are out and the survey is partial, it says that rows may be unavailable, and that counts as a failure.

The time of a backup is noted by the client, after its file is saved. Noted by the node that sent it, a full disk on the receiving side would have silenced the alert.

## What held up a job

Tasks' reports were the first idea, but the attempts that matter are beaten and report nothing, and a slow disk that holds only second copies runs no task.
Instead each node keeps, for each second of the last ten minutes, how long its tasks held cores without getting them, and how long its disks and fetches were busy. The driver asks the job's nodes at 1, 2, 4 and 8 s and so on, beside the job.

At first it asked only once a job was 25% over its idle length. With four hogs on one of four pinned nodes, three jobs of 2.2 to 2.7 s then named nothing: the scheduler gets round most of the harm, and
the predictions had slack. Asking always, three of three named the hogged node's cores, taken 59 to 68% of the time against 17 to 26% elsewhere, and three jobs without a hog named nothing.
A slow disk was tried with a delay on each read and write. A slow link is covered only by the test of the rule, with made-up shares.

## Testing the alerts

A real Prometheus runs the shipped files with the waits removed and four thresholds lowered, in about 45 s. `CatalogNearlyFull` is seen to clear only by `promtool`, since the catalog keeps five minutes of history.
One failure of that test was the test's: after the failed disk had been rebuilt elsewhere, pausing its node put nothing at risk.
