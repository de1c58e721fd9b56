# A pipe that was compared with a closed version panicked

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** Piping a scan again, to restore lost rows or after a close, broke the pipe.
- **Cause.** An assertion held that only a bound spool has a mark, but one that is only compared is trimmed too.
- **Fix.** The assertion was wrong, and is gone. A broken invariant, or a reader's panic, now parks the spool, so the pipe is still read.
- **Tests.** `TestASpoolOfSeveralBatches/is_trimmed_while_it_is_compared_with_a_closed_version`.
