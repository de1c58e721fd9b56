# A starved caller blamed its peer

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `TestRepairPartsCopiesThatShareARack` failed under the race detector, as any of about a hundred tests could.
- **Cause.** Silence is counted in ticks, which excuses a paused caller. A starved one still ticks, late, while it is too slow to send its pings or read the answers. The runner starved it: neighbouring heavy tests shared a process, and each of four processes used every core.
- **Fix.** A tick that the caller overslept by a quarter does not count, up to three times the usual silence. The runner deals tests to processes in turn, and gives each its share of the cores.
- **Cost.** A starved node takes up to three times as long to give up on a silent peer.
- **Test.** `TestAStarvedCallerGivesItsPeerLongerButNotForEver`. The first failure itself was never reproduced, only the false verdict.
