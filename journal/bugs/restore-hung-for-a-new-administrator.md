# A restore never ended if the administrator had changed since the backup

Found by a model tester that had written none of the code.

**How it showed.** `--users` took only the backup's administrator, and the later log that was restored had only another. Every try failed.

**Cause.** The names were checked against the backup, and then had to include one of the log's administrators.

**Fix.** If the log has none of the administrators named, they come back from the backup, [with no credential](restore-revived-a-withdrawn-credential.md). Keeping the log's own instead would have let in someone whom nobody had vouched for.

**Cost.** `restore.json` holds those accounts until the catalog runs.

**Test.** `TestARestoreGoesByTheBackupForCertificatesAndAnAdministrator`.
