# A listing called a sealed join unsealed

- **Found by.** A model tester who wrote none of the code (bug 273).
- **How it showed.** `list --json` differed from `info` and SQL.
- **Cause.** A join's record has no seal, and only those two asked its members.
- **Fix.** Listings give a join its members' seal, and SQL uses that.
- **Cost.** One more read of the catalog for each join that is listed, on a cluster that has had eight nodes.
- **Test.** `TestAListingShowsAJoinAsSealedWhenItsMembersAre`.
