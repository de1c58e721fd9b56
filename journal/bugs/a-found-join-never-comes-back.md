# A join in lost+found never comes back if a member is newer than the backup

- **Found by.** A model tester who wrote none of the code (bug 216).
- **How it showed.** It was listed as whole, and refused even once its members were back.
- **Cause.** It names each member's old number, which no copy can have.
- **Fix.** Open, and not yet tried. The listing now shows the rows that it lacks. Members could be matched by what their copies were made from.
- **Cost.** None yet.
- **Test.** `TestAJoinComesBackFromLostAndFoundOnceItsMembersHave`, which is expected to fail.
