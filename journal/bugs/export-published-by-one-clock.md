# One wrong clock could publish an exported file that was stored again

**Found by** a model that was reading the code for another fix, and then shown by a test. The code was never released.

**Cause.** An ingest dropped the embargo in an export's header if the node's own idea of the time was past its date. With only one other node in reach, or before its first comparison, that can be its own clock.

**Fix.** Two nodes' clocks must have passed the date, as for a read.

**Cost.** Such an ingest first asks two nodes for their clocks.

**Test.** `TestOneWrongClockDoesNotEndTheEmbargoOfAnExport`.
