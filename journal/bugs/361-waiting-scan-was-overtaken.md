# A waiting scan was overtaken, or taken for a rerun

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** It could then never be appended.
- **Cause.** A passing refusal parked a spool for good, an empty pipe skipped a busy spool, and a MiB of fill made two scans one.
- **Fix.** Only a lasting refusal parks a spool, and a dated one is tried again before the next scan. An empty pipe waits for a busy spool if others lie behind it. A replay must have the same start, and gives its original's `Source` back if it differs later.
- **Tests.** `TestPipedScansKeepTheirOrder`.
