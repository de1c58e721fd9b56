# SQL clients believed a withdrawn node (fixed in part)

- **Found by.** What remained of the fix for asyncpg's password.
- **How it showed.** A replaced machine still answers at its node's address. pgx logged in to it even with the new `ca.pem`. asyncpg gives it the password if the user's `ca.pem` is from before the replacement.
- **Cause.** Go ignores exclusions of subjects, and obeys only those of DNS names. Every generation of a node had the same ones. Channel binding keeps pgx's password secret, but the machine still has the verifier, and so can complete the login.
- **Fix.** Each generation after the first has a DNS name of its own, and `ca.pem` excludes the withdrawn names too. Nodes and the Go client know a node by its subject.
- **Cost.** A command or Go program that was built from an earlier release passes over a node that this one has replaced, since it asks for the first generation's name.
- **Still open: a node that an earlier release replaced.** Its successor has the very same names, so no exclusion that Go obeys can part them. Replacing the node once more withdraws both.
  The first name is excluded only if `D/nodes/N/node.pem` shows that the node has given it up, since a wrong guess would shut out a sound node. So a copy of `D` from before the node's first replacement by this release leaves it in too.
- **Still open: an old `ca.pem`.** A driver decides from its string, its files, its clock and what the machine sends. With an old file, all but the clock are just as they were before the withdrawal, when it was right to connect.
  No sound node takes part, and the drivers fetch no revocation lists. Only expiry could tell the two apart. That needs the authority's key on line, where it would be lost with a node, and still leaves the time until the expiry.
- **Not built.** The command could fetch a new `ca.pem`, which would shorten that time for those who run it. Logging in by certificate would leave asyncpg no password to give, but it would still believe the machine's answers.
- **A wrong guess.** A stub that let pgx in without a password was refused, by channel binding. It takes the real server.
- **Tests.** `TestPgxRefusesAWithdrawnNode` and `TestSQLClientsRefuseWithdrawnNodes`. One case of the second, and `TestAsyncpgKeepsItsPasswordFromAWithdrawnNode`, are expected to fail.
