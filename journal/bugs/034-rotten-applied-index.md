# A rotten index and a power cut lost the last commits

Found by a model tester that had written none of the code.

**How it showed.** A bit in `consistent_index` made the founder skip entries of its log that its database lacked. Five acknowledged recordings were gone.

**Cause.** The index and its term have no checksum, and were believed.

**Fix.** The latest log of a quorum has every committed entry, so it must have the one that the database names, with that term. Each commit that the database claims must have moved its slot,
and each lease must exist or not as the log says. A commit writes its slot last. Otherwise the log counts as damaged. An index that is too low only replays commits, which the slots make harmless.
A restore may use a log that is behind its database, so it applies only the later checks.

**Cost.** None that shows.

**Test.** `TestRotIsRefusedOrHarmless`, the cases "the setting consistent_index" and "the setting term".
