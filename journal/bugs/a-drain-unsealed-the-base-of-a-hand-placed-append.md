# A drain unsealed the base of an append that was placed by hand

- **Found by.** A model tester who wrote none of the code (bug 176).
- **How it showed.** With room for 3+2, the proven version got two copies.
- **Cause.** The append's code, which is copies, was given to every version that it continued.
- **Fix.** Each version of the chain gets its own code. Copies can continue any base.
- **Test.** `TestADrainNarrowsTheBaseOfAnAppendThatIsPlacedByHand`.
