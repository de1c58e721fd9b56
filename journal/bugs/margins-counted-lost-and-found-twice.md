# The margins counted twice what lost+found shares with a version

- **Found by.** A model tester, from reading. It was a known issue.
- **How it showed.** After a restore, `cluster status` gave nearly twice a recording's bytes.
- **Cause.** The margins add up groups, and a file has a name in a group for each holding that links it.
- **Fix.** After a restore with loss, each node finds lost+found's files that have another name on the same disk, and leaves them out (`maintain/foundshared.go`).
- **Cost.** That walk, whenever a node's groups have changed, for at most a fiftieth of the time. Until it ends the figure is the old one. A file still counts twice if the node that counts it has only lost+found's name.
- **Not chosen.** Totals in the segment's index. They would be exact at once, but would cost every cluster a lookup for each label, and the index can't tell whose a name is.
- **Test.** `TestTheMarginsCountOnceWhatLostAndFoundShares`.
