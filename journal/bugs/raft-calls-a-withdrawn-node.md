# The catalog's members call a withdrawn node (open)

- **Found by.** A model that read the manual suspected it, and the test below shows it.
- **How it shows.** A node is replaced and its new member joins. If the old machine then takes that member's address, the other members accept its certificate and send it Raft's calls.
- **Cause.** etcd makes its own TLS settings for calls to peers. They check the authority, and nothing of withdrawals. Calls in the other direction are refused.
- **Considered, by reading.** etcd has no hook for its dialler or its check. Its list of allowed names is fixed at the start, and the names in issued certificates have no generation.
  Go ignores the exclusions by subject that serve SQL clients. A local proxy would change the members' addresses in the log. A fix needs new certificates for all nodes, or a change in etcd.
- **Test.** `TestRaftSendsNothingToAWithdrawnCertificate`, which is expected to fail.
