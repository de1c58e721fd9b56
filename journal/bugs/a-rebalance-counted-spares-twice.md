# A rebalance counted spares twice

- **Found by.** A model tester who wrote none of the code (bug 194).
- **How it showed.** It said that nodes were within 2.3% which were 46% apart, and used 15% more room.
- **Cause.** A stripe's piece is a link to its spare's file. Both were counted, and moving either freed nothing.
- **Fix.** Each node reports such bytes, which count once. A share of which they are over a quarter stays, and parity and mirrors move instead.
- **Cost.** Each measurement lists the files of the versions that have spares. The nodes are uneven again once those go.
- **What else was weighed.** Moving both links together would tie each group to dozens of others.
- **Test.** `TestARebalanceCountsOnceWhatASpareSharesWithItsStripes`.
