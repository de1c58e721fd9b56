# Slow transfers went through files with no checksum

**Found by** a model tester that had written none of the code.

**How it showed.** With one bad disk and a slow client, reads gave wrong samples, and ingests stored wrong ones in both copies with good checksums.

**Cause.** The spool wrote a transfer to a nameless file and believed what it read back.

**Fix.** It keeps an XXH3 of each 256 KiB in memory. A mismatch fails the transfer as `unavailable`, and that directory gets no other for ten minutes.

**Cost.** Two hashes of the bytes of a transfer that is slow already.

**Tests.** `TestBytesThatADiskSpoilsAreNeverPassedOn`.
