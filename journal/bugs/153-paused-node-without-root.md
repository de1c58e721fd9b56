# A paused node turned SQL clients away only with CAP_NET_ADMIN

- **Found by.** A model tester that had written none of the code, running nodes as the manual's unit does.
- **Cause.** [The resets](asyncpg-stuck-on-first-node.md) rest on a socket filter, which recent kernels allow on TCP only with that capability. All the tests had run as root.
- **Fix.** Without the filter, a node starts a watchdog: a child process that shares the port. The node writes it a byte for each connection that it accepts. If one waits 5 s with no such byte, the child resets all that wait.
- **Not chosen.** Giving the unit the capability: it lets a database reconfigure the network. Socket options alone: the client's kernel answers every probe, so no timer runs out.
  The watchdog everywhere: it is a process more for each node of a local cluster, and it freezes with a container, where the filter goes on working.
- **Cost.** One idle process on an unprivileged node, with 4 MB of its own memory, and one write for each connection. If its whole control group is frozen, asyncpg waits as for a silent machine.
- **Tests.** `TestOnlyAConnectionThatIsNotAcceptedIsReset/unprivileged`, `TestAWatchdogEndsWithItsNode`.
