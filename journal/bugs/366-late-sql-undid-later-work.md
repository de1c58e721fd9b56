# A late SQL statement undid later work

- **Found by.** A model tester who wrote none of the code. Later testers showed the same for `ALTER NODE` and `ALTER PROJECT`.
- **How it showed.** A cut held a statement at its node. Its user closed the session and went on elsewhere. When the cut healed, the statement purged a later recording, published a private one, or ended a later maintenance.
- **Cause.** An HTTP call has the revision that its client had read. A statement had none, or took it from the very read that the cut had delayed.
- **Fix.** Each statement that changes something reads the revision, and then makes sure that its client's connection is still open. See [the design](../late-requests.md).
- **Cost.** One read of the catalog and one round trip to the client, for each such statement.
- **Test.** `TestNoLateOrRepeatedRequestUndoesLaterWork`, `TestOnlyAClientThatIsStillThereTakesDelivery`.
