# Pulsars in one pass were zapped otherwise than alone

- **Found** by a model tester who wrote none of the code (bug 219).
- **How it showed.** Folded beside a pulsar of DM 40, one of DM 10 was 0.18 from its own job's profile, and failed `verify`.
- **Cause.** The default `--zap-by` depended on the highest DM of the pass. Each pulsar's record was copied before that and other defaults were filled in.
- **Fix.** A fold by `--par` filters by default, whatever its DM. A pulsar's record is the job's, with its own pulsar, DMs and bins.
- **Cost.** Such a fold at a low DM no longer drops frames, which took about half the time. `--zap-by frames` still does.
- **Not taken.** Recording the pass's choice would have mended `verify`, but not made the result that of the pulsar's own job.
- **Tests.** `TestAPulsarAmongOthersHasItsOwnJobsDefaults`.
