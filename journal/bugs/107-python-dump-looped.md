# `db.dump` wrote for ever to a file whose `write` returns None

**Found by** two model testers that had written none of the code.

**How it showed.** A wrapper that counted what it was given got the dump's head again and again.

**Cause.** `rest[None:]` is all of `rest`.

**Fix.** None means that all was taken, except from an unbuffered file, where it means that nothing was. That, or a count of 0, is an error.

**Cost.** None.

**Tests.** `test_a_dump_goes_to_a_writer_that_returns_nothing` and `test_a_dump_is_refused_by_a_pipe_that_does_not_wait`.
