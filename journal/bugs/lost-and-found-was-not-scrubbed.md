# Rot in lost+found was never mended

- **Found by.** A model tester that had written none of the code, as a lead from reading.
- **How it showed.** A rotten file in `lost+found` stayed so beside a sound copy. Once both had rotted, the version could not be brought back.
- **Cause.** The scrubber went by the index, which leaves that directory out, and damage was mended only for versions in the catalog.
- **Fix.** Each round reads `lost+found` too, at the same pace. A file that its parity can't mend is replaced from any node that has its name, at the size that this node gives.
- **Cost.** Those reads. While a damaged file has no other copy, as one torn by a crash, its node asks the others for it twice a minute.
- **Test.** `TestRotInLostAndFoundIsMendedUnread`.
