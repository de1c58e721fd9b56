# tempo2 gets only an ephemeris that we have understood

- **Found by** a model tester (bug 331), and in other spellings in every earlier round (bugs 143, 144, 223, 230 and 231).
- **How it showed.** With no position, `PMELONG` above `RAJ`, `P1` above `P0`, a rounded `P0` below `F0`, or a Julian `PEPOCH`, the pulse kept 5 to 28% of its height, with no word.
- **Cause.** We passed the user's text on, and patched the lines that we knew tempo2 to misread. Our checks saw a map, and tempo2 reads in order. Each unknown spelling was let through.
- **Fix.** `polyco.Understand` reads each line by a table of names, kinds, ranges and needs, and refuses a word with no place. It settles the spin, the orbit and the position,
  and writes the model afresh. What gives no phase becomes a comment. Both clients treat a line with tempo2's "Error", or a misfit that is not a number, as a failure.

## Options

| Option | Result |
|---|---|
| Five more checks | Not built. The list of tempo2's misreadings has no end, but the list of what we write does. |
| Compare with the parameters that tempo2 writes back | Not built. It needs the same model to compare with, and a client to run it, which SQL lacks. |
| Require the canonical text beside a `--predictor` | Rejected. It would refuse every real file in SQL, and the remaking of every stored profile. Each step that changes tempo2's reading notes an edit instead, and only a file with edits is refused. |
| Keep noise models as live lines | Rejected. tempo2 has room for 50 or 100 of each, unchecked, and takes `EQUAD` for a term of its `QUAD`. `JUMP` stays, since it reads that as a whole line. |
| Turn a proper motion into the position's frame | Not built at first, as more likely a slip than a fit. [Testing](../testing-the-fixes-of-ephemerides-and-formats.md) found it in psrcat, and built it. |
| Of `F0` and `P0`, take the one with more digits | Rejected. `F0 320` may be exact. `P0` must be `F0`'s, rounded, or the file is refused. |

## On real files

Of the par files in the repositories of PINT and tempo2, and a catalogue's for Vela, 80 are understood. For each, tempo2's predictor from the new text is the same, byte for byte, as from
the old. The text that earlier builds stored for each passes as it stands, so their profiles can be remade. One file is newly refused: it has `ELONG` and no `ELAT`. PINT, TEMPO and psrcat were not run.

## Cost

- Terms for simulations and spacecraft, such as `GW_SINGLE`, `QIFUNC_p1` and `TELX`, are refused. `--predictor` with `--dm` serves for those.
- An archive's ephemeris has its noise model and `START` as comments.
- With a predictor, definitions 1 to 3 no longer check the ephemeris. They serve to remake results, and the predictor fixes those.

**Tests.** `TestOrderAndSpellingNeverChangeThePredictor`, `TestAnIncompleteOrInconsistentEphemerisIsRefused`, `TestAnErrorAfterWhichTempo2CarriesOnIsAnError` and `FuzzUnderstand`.
