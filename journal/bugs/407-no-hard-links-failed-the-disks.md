# Without hard links, seals marked disks as failed

- **Found by** a model tester who wrote none of the code (bug 407). With `link` refused, four of eight disks failed, and nothing was sealed.
- **Cause.** The refusal was taken for a failed write.
- **Fix.** The segment copies the stored bytes with their checksums. Refusing such a disk at the start would have stopped clusters that work today.
- **Cost.** On such a disk a link takes the file's room, which the check before a seal does not count.
- **Tests.** `TestAFileIsCopiedWhereItCannotBeLinked`.
