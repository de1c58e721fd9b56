# A listing of lost+found left out versions that were being adopted

**Seen.** `TestAcceptedLossDeletesNothing` failed on two cores. One listing had five versions, and the next had one. It did say that the nodes might hold more, and nothing was lost.

**Cause.** A listing first asks the nodes for their top pages, and then reads each. Adoption renames them, so one that was adopted in between seemed to be torn, and was passed over.

**Fix.** An unclaimed top page that can't be read is looked up again. The test was left as it was.

**Evidence.** `TestAVersionIsFoundThoughItIsAdoptedJustBeforeItsTopPageIsRead` failed 10 runs of 10 without the fix, and none of 200 with it.
