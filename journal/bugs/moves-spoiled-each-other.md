# Two moves spoiled each other for ever

- **Found by.** CI, in two runs of three of 14654981 in the race build.
- **How it showed.** `TestChurnOfAChainOfVersions` ended with "the signal kept changing", after a move had lost 100 races.
- **Cause.** A trace of each commit showed it. A move of a chain commits each version by itself, and begins again from the first when it loses. That first commit spoils the rival's next, and so on. The janitor also took the pause between two tries for the move's end, and began to rebase the same versions. The back-off of at most 128 ms parts rivals only while a try is about as short, so real moves of minutes were worse off than the test.
- **Fix.** A move that has lost twice takes a place in a line for its name. It waits for the moves before it, later ones wait for it, and the janitor keeps off between its tries.
- **Why not a lock from the start.** A move that is only overtaken should not wait for a rival that is paused.
- **Cost.** One more read of the catalog for each try of a move.
- **Test.** `TestSlowMovesOfOneChainTakeTurns`.
