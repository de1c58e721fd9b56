# Healing a stripe needed a node for each of its files

- **Found by.** A model tester who wrote none of the code (bug 184).
- **How it showed.** With five nodes left, the original of a 4+2 recording was refused for "too few nodes".
- **Cause.** Every absent home of the group had to be replaced first.
- **Fix.** Only the piece's own home is replaced. If no node is left for it, it is passed over when the stripe's other pieces will let it be decoded.
- **Tried or left.** If the nodes that are left all have a slot, and too few of those are of data or have sound parity, the ingest still asks for more nodes.
- **Test.** `TestTheOriginalHealsStripesThatHaveTooFewNodesForAllTheirFiles`.
- **What it missed.** Another model tester killed the parity's homes first, so the last free nodes went to parity that could never be made. A piece that has no home and can't be decoded now changes places with such parity. See `TestTheOriginalTakesTheHomeOfParityThatCouldNotBeMade`.
