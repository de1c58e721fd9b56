# `export --label` wrote another user's result

- **Found by.** A model tester who wrote none of the code (bug 275).
- **How it showed.** A result that another user had made under the same label, and handed over, was exported.
- **Cause.** The export went by owner, and the drop by owner and maker.
- **Fix.** The export leaves out what another user's job made. It keeps loaded and recovered results, which have no maker, so it still writes all that the drop deletes.
- **Cost.** None.
- **Test.** The script `night.txtar`.
