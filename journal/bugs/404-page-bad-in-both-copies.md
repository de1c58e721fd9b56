# A page that was bad in both copies was given up

- **Found by** a model tester who wrote none of the code (bug 404). Each copy had three bad pages, and only one was bad in both. The piece could not be read.
- **Cause.** Each file's parity was tried only with that file's pages.
- **Fix.** A repair gathers every page that any copy has, and `FillPages` applies the local parity to those. The piece's sum proves the result.
- **Cost.** None.
- **Tests.** `TestAPageThatIsBadInBothCopiesIsRestoredFromBoth`.
