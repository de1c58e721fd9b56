# The test of versions that can't be converted failed under load

Found by one failure of `TestHealthCountsVersionsThatCannotBeConverted` on a loaded machine, whose output was not kept.

**Likely cause.** The test's own. A stopped node counts as lost after 0.6 s there, and a conversion then rightly goes on without it.

**Fix.** The test puts the node under maintenance before it stops it. It then passed 60 runs of 60 under load.
