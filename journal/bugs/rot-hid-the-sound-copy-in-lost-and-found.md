# Rot in one copy in lost+found hid the sound one

**Found by** a model tester that had written none of the code.

**How it showed.** With the end of one copy zeroed, an ingest that never closed came back with a gap for an acknowledged batch, and a version was missing from `catalog found`.

**Cause.** A file with neither footer is taken for 0.2.0's format, and so seems longer. Of two copies that differed in size, the list kept the longer, on the view that the other was torn.

**Fix.** Each size is tried on the file's first page, whose checksum holds only at the true one. That read also reports the damage. If a copy can't be asked, its node is named as unsearched.

**Cost.** A page's read for each file whose copies differ in size.

**Test.** `TestRotInOneCopyInLostAndFoundHidesNothing`.
