# A closed log killed a piped scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The command died of SIGPIPE at its first note.
- **Cause.** Only a node ignored that signal.
- **Fix.** A piped ingest ignores SIGPIPE and SIGHUP, and succeeds if only its report can't be written.
- **Tests.** `TestAPipeIsReadToItsEnd/though_its_log_is_closed`.
