# Status was clear after a restore with loss

**Found by** a model tester that had written none of the code.

**How it showed.** A recording that had been redistributed since the backup could not be read, and status did not say so.

**Cause.** Two homes that both lack a file compare as equal, and a restore started no census.

**Fix.** A node that starts stamps itself if the last census was before the last restore.

**Cost.** A census after each such restore.

**Tests.** `TestARestoreBringsOnACensus`.
