# A drain missed an append whose base was purged

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** During a drain that narrowed a code, a scan was appended and the earlier version purged. `cluster remove` then waited, with status clear.
- **Cause.** The janitor marks the cramped versions in one walk. The purge ended the only mark, and an append that is open or placed by hand gets none of its own.
- **Fix.** A marked version that is purged leaves its mark to such appends.
- **Cost.** Up to two more reads of the catalog for each purge of a recording, on a cluster that has had eight nodes.
- **Tried or left.** Only a name's 32 newest versions are marked. Any others wait for the daily walk, unless they move with those.
- **Test.** `TestAnAppendThatBeginsDuringADrainHoldsItUpNoMore`.
