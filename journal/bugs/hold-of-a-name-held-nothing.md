# Go's `Hold` of a name with no version held nothing

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A read under it was not found after a drop.
- **Cause.** The context was marked with the name as given.
- **Fix.** It is marked with the version that the node holds.
- **Cost.** None.
- **Test.** `TestNothingIsLostOrStranded/a_held_version` in `client`.
