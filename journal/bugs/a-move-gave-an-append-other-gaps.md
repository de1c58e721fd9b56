# Moving one version gave another its gaps

- **Found by** a model tester who wrote none of the code. An append lost a gap of 118,000 samples when an earlier version of its name, with the same bytes and no gap, was moved.
- **Cause.** `formerBase` took any earlier version whose rows had the right checksum for the append's base. The checksum leaves out gaps.
- **Fix.** The gaps must have the same `manifest.GapSum` too. A take-up after a restore had the same mistake, and now takes another version's manifest only if neither has gaps.
  A move's own pieces keep their gaps by construction, so comparing the whole manifest at every commit was not taken: each append's seal would read all of it.
- **Cost.** A version that this has changed can't be found afterwards, since nothing records its former gaps.
- **Test.** `TestMovingAVersionGivesNoOtherItsGaps`.
