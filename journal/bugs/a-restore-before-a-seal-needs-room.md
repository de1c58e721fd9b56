# A restore from before a seal needs much room

- **Found by.** A model tester who wrote none of the code (bug 214).
- **How it showed.** With disks 80% full it filled them, and sealed recordings stayed unreadable.
- **Cause.** By reading: adoption doubles each file of a stripe, and the stripes are then coded afresh.
- **Fix.** Open, and not yet tried. The stripes should be taken up where they lie, before adoption.
- **Cost.** None yet.
- **Test.** `TestARestoreTakesUpStripesWhereTheyLie`, which is expected to fail.
