# Status called unconverted versions sound

**Found by** a model tester that had written none of the code.

**How it showed.** With a node absent after the upgrade, a signal could not be read, and status was clear.

**Cause.** A version that could not be converted was skipped, and its files are in no group.

**Fix.** Until all are converted, status walks them, counts the rows of those that can't be as unavailable, and is never clear.

**Cost.** Status converts up to 500 versions itself during an upgrade.

**Tests.** `TestHealthCountsVersionsThatCannotBeConverted`.
