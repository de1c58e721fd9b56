# A slip in an option broke the recorder's pipe

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A comma in `--header` ended the command at once, and nothing was spooled.
- **Cause.** The parser runs before the pipe is taken.
- **Fix.** After any failure that comes before that, the command finds the pipe among its raw arguments and spools it. Only a person can store that spool, and it is its owner's only unless they give a project, since its options are not known.
- **Cost.** A slip is now reported as a note at once, and as a failure only when the pipe ends.
- **Tests.** `TestAPipeIsReadToItsEnd/after_a_slip_in_*`.
