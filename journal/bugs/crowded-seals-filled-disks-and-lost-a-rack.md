# Seals beside a down node filled the disks, and could not lose a rack

- **Found by** a model tester, in the first fix of bug 399, before any release.
- **Cause.** While a small rack lacked a node, stripes were placed by nodes alone. They could not be proven, so their spares were never freed. A redistribution used the same fallback, and crowded a proven recording.
- **Fix.** The fallback is gone. A new recording gets one piece fewer in each stripe, which survives as much and can be proven at once.
- **Cost.** In two racks of which one has just *m* nodes, seals wait while one of those is down.
- **Test.** `TestASealDoesWithoutANodeOfASmallRackButNeverCrowdsAnother`.
