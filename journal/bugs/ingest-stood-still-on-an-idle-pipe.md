# An ingest could stand still while its pipe was idle

**Found by** a model that looked for [a catalog member's mistake](process-stood-still-reading-its-input.md) elsewhere.

**How it showed.** A program that read single bytes through the ingest's own input, while another goroutine kept stopping the world, stood still 4 times in 63,000 reads of standard input, and 10 times in 41,000 of a named pipe.
It went on when the next byte came. Meanwhile an ingest would send no batch and heed no signal, and a producer that waits for its rows would wait for ever. It was not shown with `chirpdb ingest` itself, which stops the world far more rarely.

**Cause.** `ingest -` and `load -` read standard input in blocking calls. A named pipe starts out with the poller, but asking for its descriptor, to widen it, made it blocking too.

**Fix.** `disk.PipeReader` waits in polls of 100 ms, and reads only what is there. The same program then made 72,000 reads of each kind with no stall. Standard input is left blocking, since a shell may share it.
The other reads of pipes, such as of a backup, a job's option files and a member's reports, go through the poller.

**Left.** The same race can meet the opening of a named pipe that has no writer yet, a write to a full standard output, or a wait for tempo2. Each ends when the other side does its part.

**Cost.** One more system call for each read, of up to 1 MiB. Not timed.

**Test.** `TestAReadOfAnIdlePipeDoesNotStayInTheKernel`.
