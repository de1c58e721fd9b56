# Lists were cut at a line end, and a repeated option lost a value

- **Found by.** A model tester. `--remove "$(cat leavers.txt)"` removed one user, and `--segment-dirs "/a, /b"` made a folder named " ".
- **Cause.** pflag reads one CSV record and trims nothing. Its slices, its map, the zap lists, SQL and a query string each split lists in their own way.
- **Fix.** `list.Split` serves them all. `applyFlagRules` wraps every flag of every command as a list or as a single value, so a new flag can't miss the rules,
  as it could if each had to be declared with our own type. An empty item is refused, since an unset variable makes one. So are `/a /b` and `A=1 B=2`.
- **Kept.** Double quotes, and commas in the value of a lone `--header KEY=VALUE`.
- **What failed.** Refusing every repeated option. The guess that nobody overrides a default that way was wrong: the tutorial does, with `generate --bw`, and so may a unit file,
  with `node --memory`. Now only what could mean "both" is refused: a job's options, conditions and selectors.
- **Cost.** A wrapper can't override a job's option by repeating it.
- **Tests.** `TestEveryKindOfListIsReadAlike`, `TestNoValueOfAFlagIsDropped`, and those of `internal/base/list`.
