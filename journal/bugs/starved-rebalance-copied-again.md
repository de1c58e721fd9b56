# A starved rebalance copied its pieces again

Seen in the project's tests under the race detector, which were then given a quarter of their data and a slower tick. A model that read the history listed it.

**How it showed.** On a machine with four times as much work as cores, rebalances copied up to 3.7 times the least, and outlasted their tests' minute.

**Cause.** A mover's copies go when it ends. It ended after 15 ticks without an answer, at any error of the catalog or a page, and whenever its version's record changed. The next try then copied everything again. Each of three such faults, injected once, gave 1.3 to 1.8 times the least. The 3.7 itself did not recur, so that it was several of these is an inference. Separately, a scrubber that fell behind its file a tick read without pause, though it had days in hand.

**Fix.** A rebalance keeps its mover and tries again with the copies that are still sound, for about an hour, and says what it waits for. It gives up sooner if the version has moved, a disk is full, or a node is lost. The scrubber rests 20 times as long as each read took, unless it would then miss its six days.

**Cost.** A version that can't move holds up the others for up to that hour.

**Test.** Three new cases of `TestARebalanceCopiesNoMoreForNodesThatAreSlow`, and `TestTheScrubberRestsLongerWhenItsReadsAreSlow`. The rebalance tests have their data and their tick again. The test of 8 nodes to 10 also has its trees of pages, which an earlier change had meant to give back and had not. Under the race detector, at a load of about 110 on 32 cores, it moves 0.99 and 1.01 times the least.

**Not covered.** With all those tests on two busy cores, nodes lose their sessions, count as lost after the tests' 0.6 s, and are rebuilt. The tests then still outlast their minute.
