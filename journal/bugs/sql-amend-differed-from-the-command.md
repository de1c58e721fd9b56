# SQL's `AMEND` read options otherwise than the command

- **Found by.** A model tester who wrote none of the code (bug 271).
- **How it showed.** It refused a value with a comma, and took two values for one key, or `freq = 0`.
- **Cause.** It had its own reader.
- **Fix.** Both use `list.AddSettings`, and 0 is refused.
- **Cost.** None.
- **Test.** `TestAmendReadsItsOptionsAsTheCommandDoes`.
