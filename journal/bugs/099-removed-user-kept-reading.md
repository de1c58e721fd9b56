# A removed user's read went on

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 16 MiB of private samples came over 15 s after `user remove` returned.
- **Cause.** Only the preparing of a part watched the credential, and not its sending.
- **Fix.** Reads, dumps and backups go through one writer, which fails as soon as the request's context ends. What the kernel has already
  taken still arrives.
- **Cost.** Two small calls for each 256 KiB.
- **Test.** `TestAReplyEndsWithItsCredential` and `TestAReadUnderWayEndsWhenItsUserIsRemoved` in `internal/server/node`.
