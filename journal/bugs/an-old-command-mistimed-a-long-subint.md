# 0.3.0's command mistimed a long last sub-integration

- **Found by.** A model tester who wrote none of the code (bug 252).
- **How it showed.** Against upgraded nodes it exported that row 24 ms short, and its epoch 12 turns early.
- **Cause.** Its export did not check a result's definition, and nodes could not tell its age.
- **Fix.** A node refuses such a profile's samples to a command that names no catalog, as all later ones do, and says to upgrade. An export now refuses a definition that it does not know.
- **Wrong guesses, and paths not taken.** Giving old clients definition 2 would bring back its wrong answers, and leave other users' profiles mistimed.
- **Cost.** 0.3.0's command can't plot such a profile either. Its Python package can't be told from a plain HTTPS program, so is still served.
- **Test.** `TestOnlyAnOlderCommandIsRefusedWhatItWouldGetWrong`.

## Since 0.4.0

That special case and its test are gone, because [every older command is refused](label-drop-took-an-unexported-result.md). The tester's script stops at its fold, and can't tell.
A model tester who wrote neither fix agrees that the promise is kept as strictly. With the profile folded by the present command, all four earlier commands were refused its export as `.ar` and `.npy`,
even as their first call through `--via`, and left no file. `TestARequestIsUnderstoodWholeOrRefused` holds the refusal.
