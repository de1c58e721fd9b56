# `drop --label` deleted results that were handed over or loaded

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A colleague's result with the same label, given or loaded, went for good with the user's own.
- **Cause.** Each client chose by owner and by the label in the provenance, which a copy keeps.
- **Fix.** A version records the `maker` whose job committed it, which a load or a copy clears. The node chooses, at one revision, and drops
  all or none; both clients call `DELETE /v1/results`. For a result of an earlier release the job's record says, and if that has gone the
  result stays.
- **Cost.** A new call, field and SQL column. Results that an earlier release made over 30 days ago are no longer dropped by label.
- **Test.** `TestOnOneCluster/a_label_drops_only_one's_own` in `client`.
