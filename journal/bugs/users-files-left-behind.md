# A command that was cut short left users' files out of date

- **Found by.** The model that had commands keep replaced nodes' certificates, as a lead. Another showed it on real processes.
- **How it showed.** A command learnt of a replacement, and ended before it had rewritten users' directories. The next saw nothing new, so their `ca.pem` went on believing the old machine.
- **Cause.** The rewrite was owed only in memory. That was so after every write of `cluster.json`, as well as of a certificate.
- **Fix.** `D/users-behind` is made before either write, and deleted after the last user's files. Any command that changes nodes or adds a user finishes the work if it is there.
- **Not chosen.** Rewriting them at every such command, which is two synced files for each user.
- **Test.** `TestTheNextCommandFinishesRewritingUsersFiles`.
