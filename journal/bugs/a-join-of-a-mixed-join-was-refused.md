# A join of mixed sidebands was refused beside a third band

- **Found by.** A model tester who wrote none of the code (bug 279).
- **How it showed.** Its 8-bit samples count as 16-bit, so it did not match a third 8-bit band.
- **Cause.** The widened coding was compared.
- **Fix.** `recordedCoding` compares the recordings' own.
- **Cost.** None.
- **Test.** The store's tests of joins.
