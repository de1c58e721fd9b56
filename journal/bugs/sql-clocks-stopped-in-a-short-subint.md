# SQL's clocks stopped within a short sub-integration

- **Found by.** A model tester that had written none of the code.
- **How it showed.** In a profile's last sub-integration, `time` ran on while `utc` and `recording_time` stopped at the end of the data.
- **Cause.** They were computed in two ways.
- **Fix.** A row's `utc` and `recording_time` are those of its `time`.
- **Rejected.** Stopping `time` too would give several bins one time, and change programs that sort or plot by it.
- **Cost.** The late bins of such a sub-integration have a `utc` after the data's end. `subints()` has the true length.
- **Test.** `TestSQL/gaps`.
