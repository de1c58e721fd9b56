# `set` on a deleted version guessed which signal it had been

- **Found by.** A model tester that had written none of the code. The last case came from reading the code during the fix.
- **How it showed.** Once a name had been used again, `set scan@1` on a deleted recording of 0.2.0, or `set scan@2` on a deleted append, said "private" and left the results public.
  Where two users had had one name in turn under 0.2.0, a `set` on either's recording changed the other's. And a job on a result whose sources the upgrade had mended did not inherit those.
- **Cause.** `set` took any deleted version for the first of a lineage. Format 1 has one lineage for a name. A job read its input's sources from the top page, which mending does not rewrite.
- **Fix.** The lineage is taken from the records that remain: a result whose input was that version, or one that names it. If an earlier signal of the name has results and nothing decides, the request is refused.
  The upgrade gives a result of an earlier holder of a name the lineage `NAME@1`, if a later recording of that name is no append. If that is in doubt, `set` on the deleted version is refused while the later one remains. A job's handle carries the record's sources.
- **Cost.** `set` on a deleted version of any but the name's last signal, or of one from 0.2.0, reads every record. A job's record repeats its inputs' sources.
- **What can't be told apart.** Two signals of 0.2.0 with one name, if the later has lost its first version or is a result: they keep one embargo.
  That has [since been narrowed](older-copies-results-are-bound-too-much.md), and is a known issue.
- **Tests.** `gone_test.go` in `internal/storage/store`.
