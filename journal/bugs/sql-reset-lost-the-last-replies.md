# The end of a SQL session could reset the connection, and lose its last replies

- **Found by.** A model that had written none of the code, as a lead from reading it.
- **How it showed.** A node answered a query and then stopped. A slow client that sent its next statement got 130 of the 400 rows, and a reset in place of error `57P01`.
  And a client that paused for over a second within a statement of more than 1 MiB got a broken pipe in place of the reason. Neither was told of a false success.
- **Cause.** The node closed the socket once it had written. When more bytes come to a closed socket, the kernel resets it and drops what it has not delivered.
  The first guess blamed the limit of 1 s, but in the first case there was no wait at all.
- **Fix.** After a session the node ends only its sending, and discards what comes until the client closes, for up to 30 s. A node that stops waits only until the client's machine has acknowledged everything, for up to 5 s.
- **What remains.** A stop must end. So a reply that is still being written after 1 s, or is undelivered after 5 s, may be cut, and the client gets an error as if the node had been killed.
- **Cost.** A stop takes up to 5 s longer if a SQL client's machine is gone, or has left a long reply unread.
- **Tests.** `TestAStoppingNodeDeliversWhatItHasAnswered` and `TestAClientThatPausesInTooLongAStatementIsToldWhy`.
