# An earlier release's gift of a copy took its deleted original's results, once the copy was rewritten

- **Found by.** A model tester of [the first fix](old-gift-took-a-deleted-original.md). The case of a deleted copy came from reading the code.
- **How it showed.** Under 73ec1df, Bob appended to the copy that he had been given, or moved it. After the upgrade, his `set` on it published Ann's result of her deleted original.
  If he had deleted the copy and used its name again, he could `set` the original itself.
- **Cause.** That fix saw a gift only in a record that was written with another owner. An append or a move writes the present one, and a public signal's records have none.
- **Fix.** The burden of proof is turned round. An older copy has a hold on an original whose owner is forgotten only if the events lead from the one to the other, and none of those names changed hands.
  The oldest events go first, so a gift's event outlasts its copy's. And an embargo that names whoever was given a copy goes to the original's owner, or else to the administrator.
- **Rejected.** Looking at the owners in all records, results' too: any of them may have been rewritten. Binding the original's results by the copy as well would let Bob lock them.
- **Cost.** The first `set` or copy reads every event, if there are older copies or changed embargoes. Without those events, or after any gift under one of the names, the copy stands alone.
- **What can't be done.** If both signals are deleted, both names used again and the gift's event has gone, nothing shows that the logged owner is wrong.
- **Tests.** `TestAnOlderCopyHasAHoldOnItsDeletedOriginalOnlyIfItWasNeverGiven` and the next test.
