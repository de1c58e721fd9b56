# A restart during a seal left proven rows with one copy

- **Found by.** A model tester who wrote none of the code (bug 164).
- **How it showed.** A node restarted during a seal. The seal ended proven, but up to a tenth of the rows had no parity, and one lost disk took some.
- **Cause.** A try dealt an unsound stripe's pieces again, and wrote only some of the new stripes. The next try found the old stripe sound, and kept its other pieces in it. A manifest lists parity only through a stripe's first piece, so the collector deleted it. Nothing checked that a stripe was listed whole.
- **Fix.** `PartialStripes` counts the pieces of each stripe in a list. A seal deals again any stripe that is partial, a mover refuses to list one or one with two files on a node, and the proof checks the committed manifest. A drain, a rebase and a move share that code. The migration `whole-stripes` makes every earlier seal unproven, so that its spare stays. The janitor then checks its list, and seals a partial one afresh, even if only an append still has it.
- **Cost.** Earlier builds are shut out. After the upgrade each sealed manifest is read once, and its files are looked up but not read again. A recording stays unproven while one of its nodes is down.
- **Tried or left.** The migration first put all stripes into lost+found as well when an old backup was restored, since the sorter took any holding that had changed for one that may have been open. The stored cluster of 7ae9a93a showed that. A partial recording that has already lost a row is [sealed around it](a-lost-piece-stops-a-new-seal.md).
- **Checked.** 82 seals beside seven kinds of fault left no short row. On real nodes, a recording that 7ae9a93a had left with 20 rows in one copy was proven again 2 s after the upgrade, and then outlived two lost disks.
- **Model.** `seal.pml` has one stripe, so it could not show this. `model/list/list.pml` does, without the three rules. Each alone keeps new stripes safe, but only dealing again lets such a seal end, and only the proof mends an old one.
- **Test.** `TestAStripeThatIsDealtAgainKeepsNoneOfItsPieces`, `TestAMoverListsOnlyWholeStripesOnDistinctNodes`, `TestStripesThatAnEarlierReleaseListedInPartAreSealedAfreshUnasked`, `TestPartialStripesThatOnlyAnAppendHasAreSealedAfresh`.
