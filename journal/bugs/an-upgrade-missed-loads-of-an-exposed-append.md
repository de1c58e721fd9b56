# An upgrade left public the load of an exposed recording that had an append

- **Found by.** A model tester, in the fix of bug 281.
- **How it showed.** The recording was made private again, but a load of its dump under another name stayed public, with no event.
- **Cause.** The migration took the dumped version for its signal's ID, which holds only for a first version.
- **Fix.** It finds the ID from the stored version, or else from the IDs that began under that name. It repeats that for dumps of loads.
- **Cost.** Another cluster's dump is restricted too, with a notice, if it has the name and number of a deleted version of an exposed recording.
- **Test.** `TestTheUpgradeRestrictsLoadsOfAnExposedRecordingsAppend`.
