# `accept-loss` zeroed rows whose holder was out of descriptors

**Found by** a model tester that had written none of the code.

**How it showed.** The new version was all gaps, and the old one read whole a moment later.

**Cause.** A survey took any error for a lost copy, and so did the salvage of each page. A node that had been down for a minute counted as gone too.

**Fix.** A copy is `Gone` only if a working disk lacks it or its node is removed. One on a lost node or failed disk is `Stranded`. A page is zeroed only on a verdict from each copy.
Removal waits for last copies, and this waits for removal, so `cluster remove --accept-loss` is the way out.

**Cost.** The reply to a survey has changed. A dead node must be replaced or given up, and a failed disk replaced, before their rows' loss can be accepted.

**Tests.** `TestACopyIsGoneOnlyIfAWorkingDiskLacksIt`, `TestNoLossIsAcceptedUntilEveryHolderHasAnsweredOrBeenRemoved`.
