# Rot in one copy in lost+found condemned the sound one

**Found by** a model tester of [the fix to the listing](rot-hid-the-sound-copy-in-lost-and-found.md).

**How it showed.** The ends of some files were zeroed on one node. With every node up, `cluster remove` of either holder succeeded, and the version then lacked rows. The untouched copies had been noted as rotten.

**Cause.** A file without footers seems to be of format 1, and longer. Its holder offered it at that size, with the other copy as a source. A read of the sound copy at that size failed its checksums, and any such failure condemned the file. The first fix had only mended the listing's choice of size.

**Fix.** A segment condemns no file whose first page holds at the size that its own footers give. The read fails, and the file stays sound, whoever asked.

**Cost.** One more page is read when a read has failed.

**Test.** `TestAReadAtTheSizeOfARottenCopyDoesNotCondemnTheSoundOne`.
