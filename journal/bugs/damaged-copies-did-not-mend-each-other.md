# Copies that were damaged in different pages did not mend each other

- **How it showed.** With pages 0, 2 and 5 bad in one copy and 1, 3 and 7 in the other, reads failed and no repair helped. Lost+found listed the piece as missing.
  After a restore, one such piece kept the whole of a moved recording unreadable.
- **Causes, and fixes.**
  - A read changes copies at the byte that it has reached, but a segment sent nothing of a megabyte that had a bad page. It now sends all that comes before that page. Repairs use the same read.
  - Adoption gave up a file as soon as no copy was whole. It first reads across the copies, and rewrites them. `catalog found --into` does so for files that were given up earlier.
  - A version could not take up a moved piece without giving up its damaged files. It now links those as the piece's copies.
  - A spare, a stand-in and a stripe were each tried alone. A repair's last resort is now the salvage that `accept-loss` uses.
- **What failed.** With the first fix alone, five tests hung. A reply that broke off made its node a suspect, so every search that followed such a read found a node silent. Only a failed call now does that.
- **Left.** A page that is bad in both copies could sometimes be had from one copy's own parity and the other's pages. That is not tried.
  A damaged stripe is not taken up while too few nodes are in use for its code, since recoding it would drop its sound pages.
- **Tests.** `store/remains_test.go`, and `TestARestoreTakesUpTheOtherMovedPiecesBesideOneThatIsDamaged`.
