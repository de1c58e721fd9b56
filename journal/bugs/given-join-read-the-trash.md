# A join that was given away read its receiver's trash

- **Found by.** A model tester who wrote none of the code (bug 288).
- **How it showed.** Bob gave Ann his join of her public recording. He then read it though she had dropped it, and her purge was refused.
- **Cause.** A join keeps its owner's members readable in the trash, and a gift needs no consent.
- **Fix.** Only an administrator can give a join to a member's owner, unless the giver has handed over that member since the join was made, and it is not in the trash.
- **Cost.** A join whose members were given away under an earlier release needs an administrator to follow them.
- **Tried or left.** Refusing only members that are in the trash is not enough: the gift could come before the drop.
- **Test.** `TestAGivenJoinKeepsNothingOfItsReceiversInTheTrash`.
