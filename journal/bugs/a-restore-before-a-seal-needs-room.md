# A restore from before a seal needed much room

- **Found by.** A model tester who wrote none of the code (bug 214).
- **How it showed.** With disks 80% full it filled them, and sealed recordings stayed unreadable. A backup of 0.2.0 needed 5.5 bytes a byte.
- **Cause.** Lost+found knew only whole copies, so it doubled each file of a stripe. The recording was then coded afresh. A conversion from format 1 first made two more copies.
- **Fix.** A mover can link stripes where they lie (`maintain/linkstripes.go`). Adoption, a restored version, an ingest that was open, and a copy from lost+found or the trash all do so.
  A member that is away is listed and left to repair. A segment's index finds a file under any of its names, so that repair is a link once the node is back.
  A conversion lists sealed rows as lost, and the version then takes up its stripes as any other does.
- **Cost.** An index of links on each disk, and one more lookup for each file that is made or deleted. An ingest that was open needs two copies of its tail, and new parity for the lap that its pages end in.
  While three nodes are late, adoption waits for them, until they count as lost. A drain that leaves too few nodes for a code doubles lost+found's stripes, as before.
- **Tried or left.** A key for each writer of a holding of stripes was designed and dropped, since the index made it needless. Twice the new lookups copied rows out of stripes before they were taken up:
  through a read's report of damage, and through the conversion's own read. A recording with a stripe beyond its parity still takes up none.
  A model tester found that `seal` panicked on an ingest that had taken up stripes while open: a walk of its chain expected one holding for each version.
- **Test.** `store/lost_stripes_test.go`, from `TestARestoreTakesUpStripesWhereTheyLie` on. They check that no file of a piece's size is written.
- **Open.** `TestARestoreTakesUpTheOtherStripesBesideOneThatIsLost` is expected to fail. It keeps its promise if the stripe loses no more than its parity.
