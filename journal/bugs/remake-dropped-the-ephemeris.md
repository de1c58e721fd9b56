# `remake` dropped a fold's ephemeris

- **Found by.** A model tester who wrote none of the code (bug 243).
- **How it showed.** The remade profile's archive had RM 0 and no `PSRPARAM`.
- **Cause.** `remake` used the arguments that `verify` uses, which leave the ephemeris out so that later checks of it can't refuse an old result. They also name the pulsar, which changes an archive's source.
- **Fix.** `remake` sends the recorded arguments. It names the blocks' pulsar and site only if they would not be chosen otherwise.
- **Cost.** None. A version that lost its ephemeris has no record of it, so the changelog says to fold it again.
- **Test.** `TestAProfileIsRemadeWithItsEphemeris`, and `TestAStoredProfileResolvesThoughItsPolycoIsRefusedToNewJobs` for old results.
