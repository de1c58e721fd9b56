# An embargo that had ended kept an export from coming back

- **Found by.** A model tester who wrote none of the code (bug 304).
- **How it showed.** `ingest` refused a file as "private to P1,P2", though the embargo of P1 had ended years before.
- **Cause.** The file had one date for all its projects.
- **Fix.** It has a date for each, and the node leaves out those that have passed. The exporter does not, since one client's clock must not end an embargo.
- **Tried or left.** A file that was exported earlier still needs `--project`.
- **Test.** `TestAnExportComesBackUnderTheEmbargoThatStillBinds`.
