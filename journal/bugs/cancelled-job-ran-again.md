# A cancelled job was shown as running

Found by a model tester that had written none of the code.

**How it showed.** A cancel through a node that could not reach the driver answered `cancelled`. A wait at the driver then answered `running`.

**Cause.** The driver answered waits from its memory for up to 4 s after it last asked the catalog.

**Fix.** It answers from memory only if it has ended the job itself. Otherwise it asks the catalog, as any other node does.

**Cost.** One read of the catalog for each wait that ends before its job does.

**Test.** `TestACancelledJobIsCancelledAtADriverThatHasNotHeard`, in `job/service`.
