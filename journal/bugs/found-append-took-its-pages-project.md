# A found append of a public recording took its page's project

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A recording was public at the backup, set to one project, appended to, and moved to another. The append came back in the first.
- **Cause.** [The earlier fix](found-copy-had-its-first-project.md) doubted the page only if the catalog had no record at all.
- **Fix.** A copy's project is never taken from its page.
- **Test.** `TestAPageAloneGivesAFoundCopyNoProject`.
