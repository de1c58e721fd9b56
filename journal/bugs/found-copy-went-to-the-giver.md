# A copy from lost+found went to the user who had given it away

- **Found by.** A model tester who wrote none of the code (bug 289).
- **How it showed.** Even after an administrator had repeated the gift by the signal's ID, the copy was the giver's.
- **Cause.** The owner came from the top page, which no gift rewrites.
- **Fix.** A record says when it last changed hands. A gift that is later than the version outranks the page.
- **Tried or left.** Nothing on the disks shows a lost gift that nobody repeats. The list of lost+found names the owner that the page has.
- **Test.** `TestAPageInLostAndFoundUndoesNoSet`.
