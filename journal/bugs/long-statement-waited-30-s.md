# A statement just over the limit was refused after 30 s

**Found by** a model tester that had written none of the code.

**Cause.** After its error the node read on until the client hung up, so that one which was still sending would get the error. libpq waits for the node to hang up first.

**Fix.** The node hangs up once the client has paused for a second.

**Cost.** A client that stalls for longer in the middle of such a statement sees a reset, and not the cause.

**Test.** `TestAStatementOverTheLimitEndsItsConnectionPromptly`.
