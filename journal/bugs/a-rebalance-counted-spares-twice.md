# A rebalance counted spares twice

- **Found by.** A model tester who wrote none of the code (bug 194).
- **How it showed.** It said that nodes were within 2.3% which were 46% apart, and used 15% more room.
- **Cause.** A stripe's piece is a link to its spare's file. Both were counted, and moving either freed nothing.
- **Fix.** Each node reports such bytes, which count once. A share of which they are over a quarter stays, and parity and mirrors move instead.
- **Cost.** Each measurement lists the files of the versions that have spares. The nodes are uneven again once those go.
- **What else was weighed.** Moving both links together would tie each group to dozens of others.
- **The tester's script still fails.** It compares bytes, and the promise is of fullness. Six of its ten nodes leave a tenth of their disk to the catalog, so they end with 34 MiB of 39.0 GiB, and the others with 38 MiB of 43.5 GiB. Its control, with no spares, ends 15% apart likewise, and passes only because that is under 4 MiB. The cluster no longer grows: it holds 360 MiB before and after.
- **Test.** `TestARebalanceCountsOnceWhatASpareSharesWithItsStripes`.
