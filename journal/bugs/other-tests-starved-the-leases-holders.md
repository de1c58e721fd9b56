# Other tests starved the holders of leases

- **Found by.** The whole CI run.
- **How it showed.** Both cases of `TestAPauseOfTheLeaderEndsOnlyTheLeasesThatAreNotKeptUp` lost some of their 40 leases in one run, and took 40 s for the usual 12.
- **Cause.** Inferred, not traced. The two cases have separate clusters, and in both the test's own process was counted as down in the same second. It ran beside the command's and Python's clusters, whose nodes raise their priority. It had also failed 1 of 20 runs with eight processes on three cores.
- **Fix.** `make test` runs that package alone, as it does the fault harness, and Python's tests after the other packages. The test is unchanged.
- **Cost.** `make test` takes a minute or two longer.
- **Test.** That one.

## The trace

Two runs at once on one core lost leases in 18 of 32 cases. A patched build logged each lease that ran out, and each renewal that needed a second try.

- The leader was right. Each lease that was looked at had gone its whole lifetime with no renewal. The one process of 40 holders was starved, so that a limit of 1.9 s took up to 4.4.
- One fault made it worse. After 3 s with no leader, a node took itself for deaf, and sent no renewal until a call for status had succeeded. It had been hearing "no leader" all along. Most holders that logged anything before their loss had been in that state.

**Fix.** That refusal now shows that a node can hear, unless it comes from its own member. `TestANodeThatAnotherRefusesIsNotDeafAndKeepsRenewing` fails without it. A holder that is starved for a whole lifetime still loses its lease, as it must.
