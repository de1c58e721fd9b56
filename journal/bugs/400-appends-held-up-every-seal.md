# One recording of many appends held up every seal

- **Found by** a model tester who wrote none of the code (bug 400). Beside a recorder with a backlog, another recording was not sealed in 75 s.
- **Cause.** The name took both turns, each of its marks first sealed the newest version, a round had to end before the next began, and each seal walked the whole chain of holdings.
- **Fix.** `rewrite/sealqueue.go` gives a name one place, and tries only the marks that it had on getting it. Rounds go on beside names that are in hand. A node remembers what lies under each run of plain holdings (`floorOf`), so a walk takes two reads. Recording that in the holding was not taken, since stored holdings would lack it.
- **Cost.** None.
- **Tests.** `TestANameWhoseSealNeverEndsHoldsUpNoOther`.
