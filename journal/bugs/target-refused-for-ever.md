# A move's target that refused its files was tried for ever

**Found by** a model tester's reading of the code, and then shown by a test.

**How it showed.** A disk that gave no room, but was not marked full, kept a drain from ending.

**Cause.** Only homes were left for lack of room, and only once marked.

**Fix.** A target that refuses is replaced.

**Cost.** None.

**Tests.** `TestAMoveLeavesATargetThatRefusesIt`.
