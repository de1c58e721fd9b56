# SQL clients believed a withdrawn node (fixed in part)

What is called open here was [taken up later](149-sql-clients-and-withdrawn-nodes.md).

- **Found by.** What remained of the fix for asyncpg's password.
- **How it showed.** A replaced machine still answers at its node's address. pgx logged in to it even with the new `ca.pem`. asyncpg gives it the password if the user's `ca.pem` is from before the replacement.
- **Cause.** Go ignores exclusions of subjects, and obeys only those of DNS names. Every generation of a node had the same ones. Channel binding keeps pgx's password secret, but the machine still has the verifier, and so can complete the login.
- **Fix.** Each generation after the first has a DNS name of its own, and `ca.pem` excludes the withdrawn names too. Nodes and the Go client know a node by its subject.
- **Cost.** A command or Go program that was built from an earlier release passes over a node that this one has replaced, since it asks for the first generation's name.
- **A node that an earlier release replaced** has the very same names as the machines before it, so no exclusion that Go obeys can part them. But Go accepts a certificate that is itself in the file, with no authority.
  So while there is such a node, `ca.pem` has its certificate and two of the authority. Go's excludes the shared name. OpenSSL's excludes only the withdrawn subjects, since OpenSSL would apply the name's exclusion to the sound node too.
  Each library passes over the other's: Go for a critical constraint that it can't read, and OpenSSL for a key identifier that does not match.
  On a cluster in which 73ec1df had replaced a node, pgx, psql, asyncpg, curl, Python and both releases' commands reached the sound nodes, and the three drivers refused the old machine.
- **An old copy of `D`** does not have the node's present certificate, and so can't tell which name that has. Each command that changes nodes or adds a user asks any replaced node that is up for its certificate, once, and keeps it in `D/authority`.
  That also rewrites the `ca.pem` files of an earlier release.
- **Still open: an old copy of `D`, while the node is down.** Excluding the first name on a guess would shut Go's clients out of a sound node that an earlier release replaced, until the file was handed out again.
  The catalog could keep each node's certificate. That was not built.
- **Still open: an old `ca.pem`.** A driver decides from its string, its files, its clock and what the machine sends. With an old file, all but the clock are just as they were before the withdrawal, when it was right to connect.
  No sound node takes part, and the drivers fetch no revocation lists. Only expiry could tell the two apart. That needs the authority's key on line, where it would be lost with a node, and still leaves the time until the expiry.
- **Not built.** The command could fetch a new `ca.pem`, which would shorten that time for those who run it. Logging in by certificate would leave asyncpg no password to give, but it would still believe the machine's answers.
- **A wrong guess.** A stub that let pgx in without a password was refused, by channel binding. It takes the real server.
- **Tests.** `TestPgxRefusesAWithdrawnNode`, `TestSQLClientsRefuseWithdrawnNodes` and `TestAnOldCopyOfTheDirectoryHandsOutAFileThatExcludesAReplacedMachine`.
  `TestAnOldCopyOfTheDirectoryExcludesAReplacedNodeThatIsDown` and `TestAsyncpgKeepsItsPasswordFromAWithdrawnNode` are expected to fail.
