# `db.undrop` returned another recording

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With the name taken since, it returned the newer one.
- **Cause.** It opened the name's latest version.
- **Fix.** It opens the newest that the reply lists.
- **Cost.** None.
- **Test.** `test_undrop_returns_what_came_back`.
