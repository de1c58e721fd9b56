# A private load names a public job

- **Found by.** A model tester.
- **How it showed.** A public result was dumped, dropped, loaded under another name and made private. Outsiders' `info` withheld its DM but named its job, which showed it.
- **Cause.** A job is judged by the IDs of its own inputs and results, and the load has a new one. What outsiders see of a signal keeps `made_by.job`.
- **Fix.** The load's record names the result that it is a load of, if the two have one owner. A job is judged by those loads too.
- **Not chosen.** Leaving `made_by.job` out for outsiders would pass the test, but `jobs` lists the job anyway. Another user's load hides nothing, or anyone could hide anyone's job.
- **Cost.** An entry in the log for each such load. Older loads need none, since their jobs are hidden once a cluster has private data.
- **Test.** `TestResultsUnderOtherNames/a_private_load_leads_no_outsider_to_its_DM`.
