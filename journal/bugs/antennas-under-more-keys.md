# Antennas under further keys were read as one

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `NANTS_DATA 4`, `NSTREAMS` or `NSIGNALS`, with no byte rate, gave one antenna of four times the length. The tester chose those keys, and knew of no recorder that writes them.
- **Cause.** The pattern of such keys is a closed list.
- **Fix.** It has those too.
- **Wrong guesses, and paths not taken.** No list can be whole. With neither such a key nor `BYTES_PER_SECOND`, nothing in a file shows how many antennas it has.
- **Cost.** None.
- **Test.** `TestSeveralAntennasAreRefusedUnderAnyKey`.
