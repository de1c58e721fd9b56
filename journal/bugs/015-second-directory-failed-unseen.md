# A segment's second directory failed unseen

**Found by** a model tester that had written none of the code.

**How it showed.** Status was clear, while half the rows had one copy.

**Cause.** The probe looked only at the first directory, and the index counts the files of all.

**Fix.** It looks at each that worked at the last mount. If one has gone, the segment is mounted again, indexed and audited.

**Cost.** A `stat` for each such directory at each tick.

**Tests.** `TestASegmentNoticesTheLossOfItsOlderDirectory`.
