# A result of 0.2.0 whose chain was cut ignores a later embargo (open)

- **Found by.** A model that read the journal, as a suspicion.
- **How it showed.** Under 0.2.0, `raw` gave `middle`, that gave `last`, and `middle` was dropped. After the upgrade, `set raw --project P`
  leaves `last` public.
- **Cause.** 0.2.0 recorded only a result's own inputs, and nothing is left that says what `middle` was made from.
- **Fix.** None. `set last --project P` makes it private.
- **Cost.** None.
- **Test.** `TestAResultOfAnEarlierReleaseFollowsAnInputBeyondADroppedOne` is expected to fail.
- **What else was tried.** Nothing was built. The job that made `middle` would say, but only for the 30 days that it is kept. Taking every
  such result for private would lock users out of results of public recordings.
