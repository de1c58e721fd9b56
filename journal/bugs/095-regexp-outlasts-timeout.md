# A regular expression outlasted its timeout

- **Found by.** A model tester that had written none of the code.
- **How it showed.** One match ignored `statement_timeout`, a cancel request and the end of its connection. Eight blocked every SELECT on a node.
- **Cause.** The engine is interrupted only between its steps, and a match is one step. The limit on a pattern's text does not bound its program.
- **Fix.** A long text is matched through a reader that ends with the context, and a program has at most 20,000 instructions. Other long steps: `trim` was quadratic,
  a sort of numerics is hurried to its end, and compiling has the statement's time limit and can be cancelled.
- **What remains.** SQLite can't be stopped while it prepares. `WITH` queries and different windows, for which that is quadratic, are limited to 1,000 and 64. Of 17 statements built to be slow,
  the slowest that is still accepted, a `CASE` of 20,000 branches, ran on for 6 s.
- **Cost.** Those three limits.
- **Test.** `TestNoStepOutlastsItsContext`.
