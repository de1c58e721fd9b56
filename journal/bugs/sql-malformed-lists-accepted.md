# SQL accepted malformed lists

- **Found by.** A model tester, as a lead.
- **How it showed.** `= ANY('{1,,2}')`, `'{1,}'`, `'{"1" "2"}'` and `'{1,{2}}'` gave answers, and `''` was an empty list. So a list that had lost an element matched fewer rows, with no error.
- **Cause.** pgtype's parser is made for what a server writes, and skips commas and braces without checking their places.
- **Fix.** `checkPunctuation` refuses these with 22P02, in literals and in parameters sent as text.
- **Cost.** One more pass over a list's text.
- **Test.** `TestSQL/values`.
