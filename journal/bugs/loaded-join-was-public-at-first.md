# A private join was public while it was loaded

- **Found by** a model tester who wrote none of the code, by reading.
- **How it showed.** The events had the join, and then the `set` that made it private. A load that ended between them left it public.
- **Cause.** A request to join could not give the join an embargo.
- **Fix.** `JoinRequest` has `private`, which commits the embargo with the join. Under a name that is taken, the `set` comes first.
- **Cost.** One optional field in the protocol.
- **Tests.** `TestAPrivateJoinIsPrivateFromItsCommit` and `refill.txtar`.
