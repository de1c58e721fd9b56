# An older directory that came back was not watched

**Found by** a model tester that had written none of the code.

**How it showed.** A segment's second disk dropped out for a moment. When it later failed for good, status stayed clear while its rows had one copy.

**Cause.** The probe looked only at the directories that answered at the last mount, and a return caused no mount. The files there counted all the same.

**Fix.** A directory's return mounts the segment again, as its loss does. One that comes and goes again between two ticks is still not seen.

**Cost.** A second `stat` for each such directory at each tick, and an audit at each return.

**Tests.** `TestAnOlderDirectoryThatReturnsIsWatchedAgain`.
