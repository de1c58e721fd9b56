# Python gave up on a node that was only busy

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Behind a queue of over 20 s it said that no node answered.
- **Cause.** `TCP_USER_TIMEOUT` also ends a connection whose receiver's window stays shut.
- **Fix.** The option has gone. After each silence the client asks the kernel whether bytes for which the node had room have gone
  unacknowledged for 20 s.
- **Cost.** None.
- **Test.** `test_a_node_that_is_too_busy_to_read_is_waited_for`. A test that asserted the option is replaced by one that drops a
  connection's packets, which has passed [an independent check](../changed-tests.md).
