# A given copy from `lost+found` took its deleted original's results

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A restore forgot that Ann had copied a recording and given the copy to Bob, who had appended to it. Once it was brought back, his `set` published her result of the original.
- **Cause.** If nothing named an original's owner, it was taken to be the copy's, and the two became a family.
- **Fix.** A copy joins its original only if the head, a record or the log names the same owner. Otherwise it gets a family that is named after the original and its own owner.
  The original gets that name too if it comes back from `lost+found` with that owner, so the order in which they return does not matter.
- **Cost.** If the original is forgotten and never comes back, a `set` on the copy does not reach the original's results. They keep the embargo that they have.
- **Tests.** `TestAGivenCopyFromLostAndFoundHasNoHoldOnItsDeletedOriginal`, `TestAnOriginalFromLostAndFoundJoinsItsCopyThatCameBackFirst`.
