# A moving member and one fault stopped three nodes

- **Found by.** A model tester who wrote none of the code, trying the fix for [drained disks](drained-disks-held-the-catalog.md).
- **How it showed.** One node failed while another's member was moving. The two sound nodes served nothing until it was back. The fix had caused this.
- **Cause.** The move ended a sound member as if it had crashed, and a rejoin needs a leader.
- **Fix.** The node ends it in order, and so stays [steady](crash-in-a-rejoin-stopped-the-rest.md). The two then recover alone.
- **Cost.** About 5 s without a catalog.
- **Tests.** `TestAMemberThatIsMovingOutlivesTheLossOfAnother`.
