# Redialling the catalog raced with a new connection

Found by running the tests of `cluster/host` under the race detector, which `make race` does not. No node was seen to crash of it.

**Cause.** gRPC's `ResetConnectBackoff` reads, without its lock, a map that a connection writes as it leaves the idle state. A node calls it when its catalog member starts or stops. Go ends a process that it catches at that.

**Fix.** Only connections that have failed are reset. The others have no pause to end.

**Cost.** A connection that is still making its first try is not reset, so if that fails it waits out one pause: 25 ms below 300 nodes. No format or protocol changes.

**Test.** `TestRedialIsSafeBesideAConnectionsFirstCall` in `cluster/catalog`, under the race detector.
