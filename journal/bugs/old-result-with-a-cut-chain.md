# A result of 0.2.0 whose chain was cut ignored a later embargo

- **Found by.** A model that read the journal, as a suspicion.
- **How it showed.** Under 0.2.0, `raw` gave `middle`, that gave `last`, and `middle` was dropped. After the upgrade, `set raw --project P` left `last` public.
- **Cause.** 0.2.0 recorded only a result's own inputs, and the conversion stopped at the first that had gone.
- **Fix.** The job that made the missing version gives its input and response, for the 30 days that it is kept. Failing that, the result is bound by every signal of 0.2.0
  that it can't be shown not to come from. No job of 0.2.0 left its input's time or band, or changed its header but for two keys, so that is nearly always one observation and
  its earlier results. Stored responses that fit those bind it too, and so do the inputs that a default name spells out. The janitor does the same once for what the previous release converted, and for results made from that.
- **Cost.** Without the job, a second copy of the observation, or a response that was never used, can make such a result private. Running the job again from the recording gives one with exact sources.
  The first cut that a node meets has it read all the records and kept jobs.
- **Test.** `cut_chain_test.go` in `internal/storage/store`. The same chain was also made with 0.2.0's program, and upgraded both directly and through the previous release.
- **What can't be done.** If the missing result had a chosen name and its job is forgotten, nothing describes a signal beyond the cut that has itself been deleted, so a `set` on that doesn't reach the result. Nor does one on
  a response of the missing step that was stored as an observation, with a band. Binding those would mean binding every such result by every old signal.
  The stored keys are the same whichever signal it was: 0.2.0 kept a response's name only in the missing result and its job, and a head has no description. Each of the two is a known issue, with a test that is expected to fail.
- **Two later finds,** by reading, and each then shown by a test in that file. A result of the previous release whose *response* was a cut result missed that response's recording, as did its own results.
  Each cut result among its sources is therefore traced by its own description. Sources are names, so another cut version of such a name may add a wrong one.
  And a result with over 1,000 suspects could not be a job's input, or be loaded. Lineages of 0.2.0 can't grow in number, so they don't count towards that limit.
- **Wrong guess.** The first look concluded that nothing was left but the job, and that the only safe rule would lock users out of results of public recordings.
