# A start in the year 0 broke everyone's listing

- **Found by.** A model tester who wrote none of the code (bug 280).
- **How it showed.** `SELECT * FROM versions` failed in psycopg.
- **Cause.** Ingest took a time that SQL's drivers can't read.
- **Fix.** An ingest or amendment refuses it. SQL shows one that is stored already as NULL.
- **Cost.** None.
- **Test.** `TestAmendReadsItsOptionsAsTheCommandDoes`.
