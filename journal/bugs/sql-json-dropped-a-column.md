# `db.sql` dropped a column

- **Found by.** A model tester who wrote none of the code (bug 259).
- **How it showed.** A repeated name became `dm_3`, which another column had.
- **Cause.** The new name was not checked.
- **Fix.** Names are chosen once, apart from every column's own.
- **Cost.** None.
- **Test.** `TestEveryColumnKeepsANameOfItsOwnInJSON`.
