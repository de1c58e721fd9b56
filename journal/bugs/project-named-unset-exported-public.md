# The export of a project named unset came back public

- **Found by.** A model tester who wrote none of the code (bug 295).
- **How it showed.** An exported `.dada` was public when it was ingested again.
- **Cause.** Readers of headers take "unset" for no value.
- **Fix.** Not for `CHIRPDB_PROJECT`, so files that were exported earlier come back private too.
- **Test.** `TestAProjectMayBeNamedUnset`.
