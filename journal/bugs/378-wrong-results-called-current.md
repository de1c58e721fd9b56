# Results that the changelog lists as wrong were called current

- **Found by** a model tester who wrote none of the code (bug 378).
- **How it showed.** A 2-bit burst with 12% of its fluence stayed current. A fold of 0.4.0 through a real response was 0.98 from its remake, under the same definition.
- **Cause.** A request took a result of any definition. Release 0.5.0 had changed definition 5 without a new number.
- **Fix.** `recipe.Args.Outdated` says from a result's arguments and input whether a later definition may have corrected it. Such a result is stale unless the request names its definition. A result that 0.4.0 made of a real response beside gaps, zaps or padded ends is stale for every request, and `remake` refuses it.
- **Cost.** The first run after an upgrade makes again all that may be wrong, which is more than all that is.
- **Test.** `TestAResultIsOutdatedOnlyIfALaterDefinitionMayHaveCorrectedIt`, `TestIfStaleMakesAgainWhatALaterDefinitionCorrected`, `TestAResultOfRulesThatNoDefinitionHasIsNeitherCurrentNorRemade`.
- **Also weighed.** Making every older result stale would fold the whole archive at each upgrade. Keeping 0.4.0's rule for `remake` would keep code only to repeat a wrong answer.
