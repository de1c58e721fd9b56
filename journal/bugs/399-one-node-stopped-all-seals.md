# One node stopped all seals

- **Found by** a model tester who wrote none of the code (bug 399). Nothing was sealed while a node was alone in a second rack, or while a lone node in a third was down or not yet started.
- **Cause.** Racks that held no code gave two copies, and a code counted on every home that the racks had.
- **Fix.** See [the policy](../racks-never-lower-parity.md). Status counts every mark.
- **Cost.** Racks of 4, 4 and 1 get 2+2 in place of 3+2.
- **Tests.** `TestSmallRacksTakeNoParityFromACode`, `TestOneNodeThatIsDownStopsNoSeal` and `TestASealDoesWithoutANodeOfASmallRackButNeverCrowdsAnother`.
