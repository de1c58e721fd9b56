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
  through a read's report of damage, and through the conversion's own read.
  A model tester found that `seal` panicked on an ingest that had taken up stripes while open: a walk of its chain expected one holding for each version.
- **Test.** `store/lost_stripes_test.go`, from `TestARestoreTakesUpStripesWhereTheyLie` on. They check that no file of a piece's size is written.

## One lost stripe made the whole recording unreadable

- **Cause.** Only a manifest with no missing row was taken up.
- **Fix.** A version takes up the manifest that lacks fewest rows, if that is fewer than it lacks itself, and lists those pieces as lost, as a reseal around lost rows does. The other pieces of their stripes get new parity.
  It waits while a node is late, and refuses if its own files have anything of such a piece. The original, `accept-loss` or a disk that returns then mends it as usual.
- **Wrong guess.** That this was all. The old holding stays as a spare with no pages, and a drain that narrowed the code waited for ever to read them. It now passes over a spare's page that is lost for good.
- **Test.** `TestARestoreTakesUpTheOtherStripesBesideOneThatIsLost`, `TestLostRowsHoldUpNeitherAcceptLossNorADrainAfterARestore`, `TestAVersionGivesUpNoRowsForAFullerListInLostAndFound`.
- **That fix made a bug,** which a model tester found. It took a damaged file in lost+found for none, so a piece with some sound pages was listed as lost, and `accept-loss` zeroed it whole.
  A stripe with any damaged file is now linked as it is, and is then mended or sealed around as any other. No piece is listed as lost while a node has a damaged file of it or its stripe.
  So a recording that was moved as copies, and has a piece that is damaged in all of them, takes up nothing, as before.
  Tests: `TestARestoreTakesUpAStripeThatCanBeMendedOnlyPageByPage`, and the two after it.
- **Open.** `TestARestoreTakesUpTheOtherMovedPiecesBesideOneThatIsDamaged` is expected to fail. No fix was tried: a move would have to link damaged copies as they are, which it can do only for stripes.

## Open ingests still filled the disks

- **Found by.** A model tester. Three ingests of 110 batches took disks from 77% to 98% full, and then no sealed recording could be brought back.
- **Cause.** Only an ingest's pages took up stripes. The batches in none, up to 512, were given two copies.
- **Fix.** The rebase covers the unbroken batches too, and deletes their records, if the closed form has their checksum. Folding them first was weighed, but that must read the base's page, which may be lost.
- **Left.** Batches beyond a missing one still get two copies.
- **Test.** `TestTheBatchesOfAnOpenIngestThatAreInNoPageTakeNoRoomAfterARestore`.
