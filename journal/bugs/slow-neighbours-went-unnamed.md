# Neighbours with slow disks went unnamed

- **Found by.** Reading.
- **How it showed.** Among 75 nodes, some of seven neighbours whose disks had a tenth of the usual throughput got no verdict.
- **Cause.** A witness compared a node only with those whose reports it hears, three on each side.
- **Fix.** While a charge's disks might be slow, a witness asks nine nodes from all round the ring, one in each round, and goes by those once it knows five.
- **Cost.** One more small call a round, on nodes beside disks that are moving under 400 MiB/s.
- **Tests.** `TestSevenNeighboursWithDisksOfLowThroughputAreNamedAmongSeventyFive`, and `TestANodeAmidSlowNeighboursIsNamed` on running checkups.
