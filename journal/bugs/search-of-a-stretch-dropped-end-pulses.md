# A search of a stretch dropped pulses beyond the ends

- **Found** by a model tester who wrote none of the code (bug 228).
- **How it showed.** A search in two parts found 2 of the 4 pulses that a whole one did.
- **Cause.** The times to list were clamped to the recording, though a pulse's time can lie outside it.
- **Fix.** They are the times asked for, and an end that was not given is open. A stretch wholly outside is searched if a sweep can reach it.
- **Cost.** None.
- **Tests.** `TestAStretchListsThePulsesThatLieBeyondTheEnds`.
