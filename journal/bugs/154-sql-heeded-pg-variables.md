# `chirpdb sql` failed under an ordinary PGOPTIONS

- **Found by.** A model tester that had written none of the code.
- **Cause.** pgconn adds the `PG` variables, and the certificate in `~/.postgresql`, to any string that it parses. It has no option to leave them out, and refuses a configuration that it has not parsed.
- **Fix.** The command unsets every variable that begins with `PG`, and names no certificate.
- **Not chosen.** Overriding each in the string: the list grows with pgconn. Other drivers still heed the variables, since their users may mean them.
- **Test.** `users.txtar`.
