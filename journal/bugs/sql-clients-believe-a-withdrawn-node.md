# SQL clients can believe a withdrawn node (open)

- **Found by.** What remained of the fix for asyncpg's password.
- **How it shows.** A replaced machine still answers at its node's address. asyncpg gives it the password if the user's `ca.pem` is from before the replacement. pgx logs in to it even with the new one.
- **Cause.** A driver knows of a withdrawal only by `ca.pem`, and Go ignores the exclusions in it. Channel binding keeps pgx's password secret, but the machine still has the verifier, and so can complete the login.
- **What was tried.** The exclusions, which protect OpenSSL's users once they have the new file. No sound node takes part in such a connection, so none can warn the client. A new authority at each withdrawal would protect pgx, but needs new certificates on every node.
- **A wrong guess.** A stub that let pgx in without a password was refused, by channel binding. It takes the real server.
- **Tests.** `TestAsyncpgKeepsItsPasswordFromAWithdrawnNode` and `TestPgxRefusesAWithdrawnNode` are expected to fail.
