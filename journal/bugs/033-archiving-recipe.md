# The manual's archiving recipe purged a recording whose dump had failed

**Found by** a model tester that had written none of the code.

**How it showed.** The dump was refused, the "proof" loaded an earlier dump from the tape's start, and the recording was purged, with status 0.

**Cause.** The steps were not chained, and nothing compared the proof with the original. The recipe also dumped one version and purged them all.

**Fix.** Each step needs the one before, the checksums must agree, and only the version that was dumped is purged. It writes at the tape's end, so a wrong count of
earlier dumps fails the proof and overwrites nothing. `set -e` was passed over, since it closes an interactive shell and is ignored inside a condition.

**Cost.** None. It has not been run on a real tape.

**Test.** `TestTheArchivingRecipeDeletesOnlyWhatIsOnTheTape` runs the manual's text, with each step failing in turn.
