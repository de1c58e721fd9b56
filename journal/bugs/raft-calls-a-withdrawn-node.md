# The catalog's members called a withdrawn node

- **Found by.** A model that read the manual suspected it, and the first test below showed it.
- **How it showed.** A node was replaced and its new member joined. When the old machine then took that member's address, the other members accepted its certificate and sent it Raft's calls.
- **Cause.** etcd makes its own TLS settings for calls to peers. They check the authority, and nothing of withdrawals. Calls in the other direction were refused.
- **Fix.** Before a member starts, each of etcd's three HTTP clients is given a dialler that refuses withdrawn certificates. It enters the connection in the table of those that the member accepts, so a withdrawal
  also hangs up on a peer that was dialled before it. The comparison of tallies dials the same way. etcd's own settings expect a name that no certificate has, so a client that was missed would reach nobody.
- **Weighed and dropped.** etcd's list of allowed names is fixed at the start, and the names in issued certificates have no generation. Go ignores the exclusions by subject that serve SQL clients.
  A local proxy would change the members' addresses in the log, and one named in the environment is not used for loopback. The first reading concluded that it needed new certificates or a change in etcd.
- **Cost.** The clients are unexported fields, reached by reflection in `unexported.go`. etcd dials as soon as it is made, so its transport is stopped and made again, and each start wastes a few handshakes.
  Members now insist on TLS 1.3, as their ports already did. No format or protocol changes.
- **Tests.** `TestRaftSendsNothingToAWithdrawnCertificate`, which waits for 200 refused handshakes where it waited for 30 s, and `TestAMemberHangsUpOnAPeerThatItDialledOnceThatIsWithdrawn`.
