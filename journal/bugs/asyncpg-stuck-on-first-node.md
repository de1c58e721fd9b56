# asyncpg could not get past a first node that was cut off

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With the first of five hosts cut off from its peers, asyncpg failed with `58000`. With it paused, it timed out after 60 s.
- **Cause.** asyncpg tries the next host only after an error of the socket or of TLS. It has no time limit for one host.
- **Fix.** A node that can't read the catalog turns a client away before TLS, unless that host has a statement under way and may have come to cancel it. Hanging up after TLS, as was first
  suggested, is no error of the socket to asyncpg. The node waits out the catalog's limit first, since libpq moves on at its own timeout.
- **What remains.** A paused node can't answer at all, so the script's second half still fails. The manual says what to do.
- **Cost.** One more read of the catalog for each connection. Most drivers do not show the text of an error that comes before TLS.
- **Tests.** `TestANodeWithoutTheCatalogTurnsClientsAwayBeforeTLS`. `TestAsyncpgPassesOverAPausedNode` is expected to fail.
