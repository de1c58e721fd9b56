# A member stayed off its late disk

**This is open.**

- **How it showed.** `TestAMemberGoesBackToADiskThatIsMountedLate` failed in one of six runs of CI, at commit 94768653. It then passed 30 of 30 alone. Neither the test nor the product has been changed for it.
- **What the log has.** Node 0's member moved back to its disk, and voted again. In that same second node 1 was restarted without its disks. Its member voted from the system disk, and never began its own move in the next 60 s.
- **Guesses, neither tried.** `restartWhenDue` holds the lock `retime` until its member has settled, and node 0 may have kept it. Or `othersSuffice` may have gone on counting node 0 or 2 as idle. Raft's tick and the members' probes have lately been changed, and it is not known whether 0.4.0 does this.
- **What is at risk.** One of the catalog's copies stays on a disk that may be reinstalled. `cluster status` shows a log there.
