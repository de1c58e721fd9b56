# The brightest bursts were not listed

- **Found** by a model tester who wrote none of the code (bug 227).
- **How it showed.** A burst of 10,000 times the noise for 5 ms gave no row and no rejection.
- **Cause.** A dropout was power under 1% of the cell's mean. With the burst in that mean, all the noise was one.
- **Fix.** A cell that varies more than noise in a quarter of it would is flooded, and has no dropouts by its power. True zeros are found in the voltages.
- **Cost.** None.
- **Left.** By the code, as bright a burst that fills over a quarter of a cell, which is four times `--max-width`, is still lost.
- **Tests.** `TestABurstThatOutshinesItsWholeCellIsListed`.
