# Long requests, replies, statements and plans are outside the memory budget

- **Found by.** A model tester who wrote none of the code.
- **Open, and not yet tried.** Stalled listings, long bodies, a hundred long statements and many wide plans at once each take a node past its memory.
- **Cause.** Each is read or made whole before anything counts it, and a JSON reply has no deadline.
- **Next.** Count a body's objects before decoding it, let long ones take turns, and write long replies through the budget that reads use. Charge a long SQL message before it is read, and give every plan a turn by its size.
- **Test.** `TestALongRequestIsRefusedBeforeItTakesManyTimesItsSize` is expected to fail.
