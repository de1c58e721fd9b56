# `catalog backup` replaced a link or a pipe

**Found by** a model tester that had written none of the code.

**How it showed.** It said "saved", while the link's target kept its old backup and the pipe's reader got nothing.

**Cause.** It renamed a new file over the name, by code of its own.

**Fix.** It writes as `dump` does, by the same function. The backup is first checked in a temporary file, since a pipe can't take back a download that breaks off and is tried again.

**Cost.** Room for one backup in the temporary directory.

**Test.** `backup_targets.txtar`.
