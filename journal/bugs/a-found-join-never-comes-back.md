# A join in lost+found never came back if a member was newer than the backup

- **Found by.** A model tester who wrote none of the code (bug 216).
- **How it showed.** It was listed as whole, and refused even once its members were back.
- **Cause.** It names each member's old number, which no copy can have.
- **Fix.** A member that has gone is replaced by a version that records it as its original, and has its checksum. That copy's terms bind the join too. The listing goes by the same search.
- **Tried.** The first fix took any member that the catalog listed. A model tester showed that its files may have gone, so a member must now be within reach.
  An amendment first came back as a join of one member, which could not be dumped or appended to. It now gets rows of its own.
- **Cost.** A survey of each member, and one walk of all the records, for a request that meets such a join.
- **Test.** `TestAJoinComesBackFromLostAndFoundOnceItsMembersHave`, `TestAnAmendmentAndAJoinOfItComeBackFromLostAndFound`.
