# A private load names a public job

- **Found by.** A model tester.
- **How it showed.** A public result was dumped, dropped, loaded under another name and made private. Outsiders' `info` withheld its DM but named its job, which showed it.
- **Cause.** A job is judged by the IDs of its own inputs and results, and the load has a new one. What outsiders see of a signal keeps `made_by.job`.
- **Open.** No fix was tried. The job is that of the first name, which is still public, and `jobs` lists it anyway. Making that name private hides it.
- **Test.** `TestResultsUnderOtherNames/a_private_load_leads_no_outsider_to_its_DM` is expected to fail. It also checks that a load under the same name hides the job.
