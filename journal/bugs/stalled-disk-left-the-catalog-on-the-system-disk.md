# A stall left the catalog on the system disks

- **Found by.** A model tester who wrote none of the code (bug 200).
- **How it showed.** Each segment disk stalled for 30 s. None then had a log, nothing said so, and reinstalling the system disks lost the catalog.
- **Cause.** That of [the late mount](late-mount-rolled-the-catalog-back.md).
- **Fix.** The same. A home in which a member has failed first rests for 2.5 s, and twice as long after each further failure, up to 10 minutes.
- **Cost.** A disk that keeps stalling costs a rejoin each time that its rest ends.
- **Tests.** Those of the late mount, which take the same path back. Only the tester's script stalls a real disk.
