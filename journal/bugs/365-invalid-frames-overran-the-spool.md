# Invalid VDIF frames overran the spool

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** It reached 264 MiB with a limit of 32.
- **Cause.** Nothing was sent, and so nothing trimmed, until valid frames followed.
- **Fix.** The reader reports chunks that hold no sample, and their parts are deleted with no batch. A resumed reader is given them as lost, which makes the same gap.
- **Wrong guesses.** Sending the gaps as they come needs the frames' times, which fill does not have.
- **Tests.** `TestInvalidVDIFFramesNeedNoRoomInASpool`.
