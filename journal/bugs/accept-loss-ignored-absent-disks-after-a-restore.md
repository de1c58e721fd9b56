# After a restore, `accept-loss` gave up rows that an absent disk had

- **How it showed.** A repair had taken a piece to a node, the catalog went back to before that, and the node was down. The command made the piece a gap.
- **Cause.** It waited only for the homes that the catalog knew. It also never looked in lost+found.
- **Fix.** After any restore with loss, it needs every node that is not removed to answer, with no failed disk and its files sorted. It then has the version take up what lost+found has, and salvages from files under any name.
- **Not chosen.** Ending that rule once lost+found is purged. A disk that was away during the purge is the very one that may have the rows.
- **Cost.** On a cluster that has ever been restored, a dead node must be replaced or removed before any loss is accepted.
- **Test.** `TestAfterARestoreNoLossIsAcceptedWhileAnyDiskIsAway`. Its first form passed on the old code, since the absent node happened to be a further home.
