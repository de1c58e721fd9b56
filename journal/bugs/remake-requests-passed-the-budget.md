# Requests to remake a fold were all worked out at once

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Thirty calls of `GET /v1/signal/request`, for a profile of 8 million sub-integrations, took a node with a budget of 256 MiB to 1,246.
- **Cause.** The fix of bug 250 has that call resolve the job again, and it did so outside the turns that bug 319's fix gave to planning.
- **Fix.** It waits for the same turns. No other request of a node resolves a job.
- **Cost.** Such calls run one at a time on each node.
- **Test.** `TestTheRequestToRemakeAFoldOfMillionsOfTurnsWaitsItsTurn`.
- **Later.** That fix described the input twice, once to size the turn. The turn is now taken when the input is described.
