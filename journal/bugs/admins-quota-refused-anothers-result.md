# An administrator's quota refused a result that was charged to someone else

- **Found by.** A model tester.
- **How it showed.** An administrator's `remake` of Ann's result was refused by his own quota.
- **Cause.** The commit charged the name's owner, but the check at submission still charged the caller.
- **Fix.** That check reads the names' heads, if the caller has a quota.
- **Test.** `TestAResultUnderAnothersNameNeedsNoneOfTheAdministratorsQuota`.

## His label missed such results

- **Cause.** `drop --label` and `export --label` went by the owner. Going by who ran the job would have let him drop Ann's remade results, since a remake keeps her label.
- **Fix.** The commit records whose the label is, as `labelled_by`: his, unless the name's first version with that label has another's. Going by the last let Ann's remake take his label over, as a tester found. Working it out at the drop fails once Ann has dropped the damaged original.
- **Cost.** Such a commit reads the name's records. Results stored earlier keep their owner's label, since nothing shows which were remakes. An earlier command's drop spares them, as its export does.
- **Tests.** `TestResultsUnderOtherNames/an_administrator's_label_covers_what_its_job_made`, and `night.txtar`.
