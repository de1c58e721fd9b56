# A restore revived a removed administrator's credential

Found by a model that checked [the fix that caused it](restore-hung-for-a-new-administrator.md), and had written none of it. No release had it.

**How it showed.** `admin` was removed after the backup, and a log that showed so was restored. The old certificate and password worked again, and the later administrator was gone.

**Cause.** The account was copied whole from the backup. Naming it was no consent, since `--users` is refused without one of the backup's administrators.

**Fix.** The account comes back with no certificate or password. `chirpdb user renew`, which needs only the cluster's keys, gives it new ones.

**Cost.** That one command. If no log survives, nothing records the withdrawal, and the manual says to run it at once.

**Test.** `TestARemovedAdministratorComesBackWithoutTheirCredential`.
