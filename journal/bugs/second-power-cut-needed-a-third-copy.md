# A second power cut needed room for a third copy

- **Found by.** A model tester who wrote none of the code (bug 208).
- **How it showed.** A power cut at the end of a recovery left each node two logs, and no room for another. The error asked for nodes that were all up.
- **Cause.** Older logs were kept until a member settled. A failed recovery's cause was forgotten between tries, and known to one node only.
- **Fix.** When a member ends for lack of room, that home keeps only the latest log, and any from before a restore. Nodes keep the last failure until the catalog runs, and tell each other.
- **Cost.** If that latest log has rotted, the node has no older one.
- **Other options and wrong guesses.** The script is aimed at a moment, and its one run on the old code here missed it. So its passing shows less than the tests do.
- **Tests.** `TestAMemberWithoutRoomGetsThatOfOlderLogs`, `TestEveryNodeKeepsSayingWhyRecoveriesFail`.
