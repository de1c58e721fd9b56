# Two local clusters could choose the same ports

- **Found by.** `TestScripts/lifecycle`, which failed once with "address already in use". Its log was not kept, so the cause is inferred.
- **Cause.** `cluster start` took ports on which nothing listened, and its nodes listened only later. Another cluster could choose them meanwhile, or while a node was stopped. Eight scripts drew from the same 4,778 places at once.
- **Fix.** The chooser holds the UDP port of the same number until it has finished, and others pass over such ports. A stopped cluster can hold nothing, so all scripts but `lifecycle` use reserved ports.
- **What remains.** A new cluster may take a stopped one's ports, about once in 1,000 times for two of three nodes. `--port` avoids that.
- **Cost.** A descriptor for each node, while the command runs.
- **Test.** `TestClustersMadeAtOnceGetDifferentPorts`.
