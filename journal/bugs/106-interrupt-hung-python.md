# An interrupt could hang a Python ingest

- **Found by.** A model tester that had written none of the code.
- **How it showed.** About one interrupt in 50 left the workers and the caller waiting for each other.
- **Cause.** `concurrent.futures.wait` was interrupted while it held futures' locks.
- **Fix.** Ingests, reads, dumps and loads use a small pool that shares only `SimpleQueue`s with the caller's thread.
- **Cost.** None.
- **Test.** `test_no_interrupt_hangs_parallel_work` interrupts at every line in turn.
- **What else was tried.** The first pool used `threading.Thread`, and the test hung with it: `Thread.start` takes locks in Python too.
