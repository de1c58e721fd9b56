# An administrator's quota refused a result that was charged to someone else

- **Found by.** A model tester.
- **How it showed.** An administrator's `remake` of Ann's result was refused by his own quota.
- **Cause.** The commit charged the name's owner, but the check at submission still charged the caller.
- **Fix.** That check reads the names' heads, if the caller has a quota.
- **Left as it is.** His `drop --label` and `export --label` don't take such a result. A remake keeps its label, so they would take Ann's remade results if she had used the same word.
- **Test.** `TestAResultUnderAnothersNameNeedsNoneOfTheAdministratorsQuota`.
- **Open.** `TestResultsUnderOtherNames/an_administrator's_label_covers_what_its_job_made` is expected to fail.
