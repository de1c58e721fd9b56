# A name that had had only five signals forgot one

- **Found by.** A model tester of [the refusal](set-missed-a-result-loaded-later.md).
- **How it showed.** Once one of the five had been loaded again, the first's dump was refused.
- **Cause.** A lineage that returned to its name also kept or took a place among the former owners.
- **Fix.** It changes places with the one that it replaces, in a load, an undrop or a drop.
- **Test.** `TestANameThatHasHadFiveSignalsForgetsNoneAsTheyReturn`, in `internal/storage/store/exactname_test.go`.
