# SQL's `AMEND` changed a header's text

- **Found by.** A model tester who wrote none of the code (bug 255).
- **How it showed.** Braces were removed, and backslashes doubled.
- **Cause.** An array's text was stripped of braces and split as a list, and a typed array was joined by commas.
- **Fix.** Both are decoded as arrays, and each element is quoted if it must be.
- **Cost.** None.
- **Test.** `TestAmendReadsItsOptionsAsTheCommandDoes`.
