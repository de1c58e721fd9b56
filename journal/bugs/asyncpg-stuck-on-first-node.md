# asyncpg could not get past a first node that was cut off

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With the first of five hosts cut off from its peers, asyncpg failed with `58000`. With it paused, it timed out after 60 s.
- **Cause.** asyncpg tries the next host only after an error of the socket or of TLS. It has no time limit for one host.
- **Fix.** A node that can't read the catalog turns a client away before TLS, unless that host has a statement under way and may have come to cancel it. Hanging up after TLS, as was first
  suggested, is no error of the socket to asyncpg. The node waits out the catalog's limit first, since libpq moves on at its own timeout.
- **A paused node** can't answer, and was at first given up on. But its kernel can. The port's connections start with keep-alive probes and a socket filter that hides the replies, and `Accept` takes the filter off.
  So the kernel resets any that has waited 5 s, which is an error of the socket. The tester's script passes: asyncpg moves on after 8 s from a cut-off node, and after 5 s from a paused one.
- **What remains.** A machine that drops every packet sends nothing at all, and one that pauses in the middle of a login has already accepted it. No other node hears of the attempt, and asyncpg takes no limit from the string, so only the caller can end the wait.
- **That fault is the driver's.** It shows with no ChirpDB: a socket that drops every packet, and then a mock server. asyncpg 0.31.0 has one timeout round its whole loop over the hosts (`connect_utils._connect`).
  It still waited for the first host after 20 s with each of `connect_timeout`, `tcp_user_timeout`, `timeout`, `keepalives_idle`, `load_balance_hosts` and `target_session_attrs` in the string.
  With `timeout=200` in the call it reached the second after 134 s, when the kernel gave up. Shuffling the string's hosts would only change whose silence matters.
- **What the string can do.** `cluster url` puts first a node that has just answered it. With one of four machines silent, none of 16 new strings began with it, and asyncpg connected by all 16.
  So only a string that was saved before the fault waits. Ordering the other hosts too would help only with two faults at once.
- **Cost.** One more read of the catalog for each connection. Most drivers do not show the text of an error that comes before TLS. A client that is given only one node fails after 5 s of a pause, where it used to wait. The port offers no multipath TCP.
- **Tests.** `TestANodeWithoutTheCatalogTurnsClientsAwayBeforeTLS`, `TestOnlyAConnectionThatIsNotAcceptedIsReset` and `TestAsyncpgPassesOverAPausedNode`, whose case of a silent machine is expected to fail.
