# Commits starved by new epochs

Every transaction that commits files holds only while the cluster's epoch is unchanged. A node's start and each step of a group's move rewrite it.
A transaction that loses must look at its copies again, and that can take longer than an epoch lasts.

`TestChurn` rewrites the epoch in a loop beside appends. Under the race detector it took 91, 142 and 195 s, and once an append gave up after its minute, with
"the signal kept changing". The first guess was that the detector made the test slow. But the time went into lost races, and a real cluster has the same shape: rebuilding a disk
rewrites the epoch some 600 times, while the commit of a long result has 86,000 pieces to look at.

| Option | Verdict |
|---|---|
| Try for longer | Only moves the limit. Not built. |
| Commit whatever the epoch, and audit afterwards | A group's old home may be deleting its files by then, so safety would need a new argument. Not built. |
| An epoch for each group | A large result touches every group, so it would starve as before. Not built. |
| After three losses, ask that the epoch be left alone | The same test takes 6.3 to 7.0 s. **Chosen.** |

The request is a key in the asker's session, so it ends with its node. It is advice: the condition on the epoch stays, and a new epoch waits 30 s at most.
A transaction that wins at once pays nothing, and a new epoch pays one read.
