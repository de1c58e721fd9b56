# Status named nodes that were up

- **Found by.** A model tester who wrote none of the code (bug 193).
- **How it showed.** With three homes of a 4+2 stripe down for long, status and `check` blamed running nodes that had never had the rows.
- **Cause.** The group had gone on to new homes without those files, and only present homes were named.
- **Fix.** Both, and a failed read, name the present, former and first homes that are out.
- **Cost.** None. A home from two moves ago is not named, unless it was the first.
- **What else was weighed.** Keeping the old homes would have held up the group's other stripes, which could be rebuilt or healed.
- **Test.** `TestStatusAndCheckNameTheNodesThatAStripeHasLeftItsFilesOn`.
