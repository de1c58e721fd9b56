# Terms of an orbit were dropped

- **Found** by a model tester who wrote none of the code (bug 223).
- **How it showed.** `XPBDOT` in `BT`, `PBDOT` with `FB0`, and `OMDOT` in `ELL1` were ignored, and put a pulse up to 0.19 turns out.
- **Cause.** Every secular term was allowed in every model, on the guess that those which tempo2 lacks come to microseconds.
- **Fix.** `polyco/orbit.go` lists what each model takes. `XPBDOT` becomes a part of `PBDOT`, and that becomes `FB1`, where the model lacks them. The rest is refused. A position on another ecliptic is turned to tempo2's.
- **Cost.** A catalogue's file that lists a term beside a model that lacks it is refused until that line is a comment.
- **Trials.** With tempo2 2025.01.2, each term was changed in 19 forms of orbit, and 18 arrival times 14 years from the epoch were compared. `DDH` and `ELL1H` would not run without `H3`, so their other terms are from reading tempo2's source. So are `XOMDOT`, `AFAC` and the second derivatives of `MSS`, for which the trials showed nothing.
- **Wrong guesses.** The manual said that `KIN` and `KOM` are not in TEMPO's convention. In `DDK` they are: it matched Kopeikin's formulas to 0.4 µs of 286. Refusing every file with `TZRMJD` and no time scale was built, and undone, since it refused the tutorial's. More marks of TEMPO's fits now mean TDB.
- **Tests.** `TestATermThatItsModelLacksGivesThePhasesOfOneThatHasIt`, and new cases in `polyco`'s tests.
