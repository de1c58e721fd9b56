# Status ignored the trash

**Found by** a model tester that had written none of the code.

**How it showed.** A recording in the trash lost one copy and then both, under "Every row has two copies".

**Cause.** `Health` told its survey to skip the trash, and the metrics take its report.

**Fix.** The option is gone. Such a version is listed with `in_trash`.

**Cost.** Lost rows in the trash make status exit with 1 until they are restored, purged or expired.

**Tests.** `TestHealthCountsTheTrash`.
