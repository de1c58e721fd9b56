# A loaded result's own embargo covered only that version

- **Found by.** A model tester who wrote none of the code (bug 293).
- **How it showed.** In another cluster, `remake` of a loaded private result made a public version.
- **Cause.** Every embargo of a foreign dump became a source, which the next job does not inherit.
- **Fix.** That of the dump's own signal becomes the new signal's, and is logged.
- **Tried or left.** Earlier loads don't record which embargo was their own, so their owners must `set` them.
- **Test.** `TestAResultFromAnotherClusterIsItsOwnersInEveryVersion`.
- **What a model tester found in the fix.** It missed an owner's load under another name in the same cluster, where the dumped ID became only a source, which no later version inherits.
  That load now has the terms as its own too, so publishing it takes a `set` on both names. Earlier loads are not changed. The test is `TestAResultThatIsLoadedUnderAnotherNameIsPrivateInEveryVersion`.
