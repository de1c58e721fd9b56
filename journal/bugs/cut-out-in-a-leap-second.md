# A cut-out missed a pulse in a leap second

- **Cause.** PostgreSQL's timestamps have no leap seconds. So `utc` stands still in one, and `utc - interval '5 ms'` just after one goes back a second too far.
- **Fix.** `pulses()` has `input_time`, which is what `from` counts, and the tutorial uses it. A cut-out by a pulse's timestamp is refused if it reaches a leap second.
- **Not taken.** A NULL `utc` would have meant no `from` at all. `recording_time` is right only if the input starts with its recording.
