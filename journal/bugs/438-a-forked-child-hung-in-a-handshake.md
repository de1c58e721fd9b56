# A child that was forked during a handshake hung in its first read

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** About one child in a few hundred never returned, while another thread of its parent was opening connections.
- **Cause.** By its stacks, the child waited for a lock of OpenSSL that the other thread held at the fork.
- **Fix.** A fork waits for any thread that is making a context or is in a step of a handshake. The handshake no longer blocks inside OpenSSL, so a fork never waits for the network.
- **What failed.** That was only half, and the script still hung one child in 300. A debugger showed the lock: OpenSSL's list of threads, which a thread takes as it *ends*. Each handshake had a short-lived thread. The package's threads now wait for more work (`threads.py`, `test_the_thread_of_a_handshake_never_ends_beside_a_fork`). A program's own thread that has used TLS and ends just at a fork can still do this, as with any user of OpenSSL.
- **Cost.** Idle threads stay, as many as were ever busy at once. The arithmetic of one process's handshakes is done in turn.
- **Test.** `test_a_fork_waits_for_another_threads_step_of_a_handshake`.
