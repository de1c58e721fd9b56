# `ingest_stream` hung after a fork

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The call never returned if a pool of processes started meanwhile.
- **Cause.** The children inherited the pipe.
- **Fix.** A child's copy of each command's input is replaced by `/dev/null`, and no fork comes while a command is being started.
- **Tests.** `test_a_forked_child_does_not_hold_the_pipe_open`.
