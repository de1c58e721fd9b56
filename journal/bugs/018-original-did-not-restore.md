# The original did not restore every lost row

Found by a model tester that had written none of the code.

**How it showed.** After both copies of a piece were lost, ingesting the originals again left the zeros before a late append unreadable. It was refused for an ingest that had been closed early, and for the second of two like scans.

**Cause.** Nothing wrote a gap's zeros again. A scan had to be exactly as long as the source, and only the first such scan with a loss was offered.

**Fix.** Any ingest of an original stores the version's lost zeros again. A scan may be shorter than the source, or the source's length unknown, and stretches that `close` made gaps are not compared. If the source has more than the signal, the rows are restored and the ingest still fails, saying both, so that nobody deletes the file. A client whose source differs from one scan asks for the next.

**Cost.** Two optional fields in the protocol, `blank` and `restore_from`. A client of an earlier release restores a scan that was closed early without saying that it is short, and tries only the first scan. A pipe with no start time can be compared with only the first.

**Test.** `TestTheOriginalRestoresEveryKindOfScan` in `client`, and `python/tests/test_original.py`.
