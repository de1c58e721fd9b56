# An ingest put both copies in one rack

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** With one node of six down, or two disks fuller than the rest, up to 6 of 80 pieces lay in one rack, with status clear.
- **Cause.** When a first copy could not go where it was wanted, its mirror still did, in whatever rack. After a stall, any two copies that finished would do.
- **Fix.** A wanted mirror gives way if the first copy is in its rack. A write prefers two finished copies that are apart, and waits for one that is on its way to another rack. Any that still share one are [parted at once](a-rack-stayed-crowded-after-a-rebuild.md), and shown.
- **Cost.** A write that has stalled may wait for one more copy.
- **Test.** `TestAMirrorLeavesTheRackThatADisplacedFirstCopyHasGoneTo`, `TestCopiesThatWereWrittenWhileTheOtherRackWasAwayPartWhenItReturns`. None stages the stall.
