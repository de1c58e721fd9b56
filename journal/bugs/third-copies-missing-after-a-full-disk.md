# Rows that were placed by hand once had no third copy after 90 s (open, not traced)

- **Found by** `TestScenarios`, case `move-earlier,1,3`, in one run of `.ci/run` on 8363d342. The version survived one loss, and not two. No row was lost.
- **The faults.** A stalled read at 1.5 s, node 3's crash at 2.0 s, and one sync on node 2 refused as full at 2.6 s, just after the move had ended at 2.4 s. The only log of the filler is that node 3 was out of reach.
- **Tried.** 477 more runs of that case all passed. 14654981 was not tried, so this may be old or new. The test is unchanged, and can still fail by chance.
- **A guess, from reading.** A full disk gives its further copies back. The fillers learn of that only by the notice that it is tight, which a brief refusal may never raise, so they would go on believing `shown` until their next review. Stage that first.
- **Perhaps related.** [The alert for third copies](third-copies-alert-never-cleared.md) once never cleared, though no disk was full there.
