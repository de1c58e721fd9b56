# --without left a replaced node its certificate

Found by a model tester that had written none of the code.

**How it showed.** A node that was given up in a restore served all the same, if it had ever been replaced.

**Cause.** The generation to withdraw came from the restoring node's settings, which were older than the replacement.

**Fix.** It is the highest of those in the settings, the backup, and the roster that the nodes have at the restore.

**Cost.** None.

**Test.** `TestARestoreGoesByTheBackupForCertificatesAndAnAdministrator`.
