# A slice of a profile was stored with its phase turned

- **Found by.** A model tester, as a lead.
- **How it showed.** After `db.ingest("x", p[8:72], like=p)`, a pulse in bin 16 of 32 was in bin 8, with no warning. An append of `p[40:72]` to one whole turn did the same.
- **Cause.** A profile's first sample is phase 0. The `.npy` route refused a part that begins in mid-turn, but Python never asked where a slice begins.
- **Fix.** `wrong_phase` finds the first sample of a numpy view or a dask selection, and refuses it if it would be stored in another bin.
- **What the fix broke.** A second model tester found that an append which rightly began in mid-turn could not restore its lost rows, since its repeat was refused first.
  Such a part is now offered for restoring alone, and refused if it restores nothing.
- **What is left.** A new array, such as `2 * p[8:72]`, has no known origin, and is taken as given. So is an append that states its `start`, or resumes an open one.
  A check of the first needs arrays that carry their origin through arithmetic, and of the second the node's reckoning of the gap. Neither was tried.
  The README lists them, and `test_any_part_of_a_profile_keeps_its_phases` is expected to fail.
- **Cost.** Nothing but for a part of a profile.
- **Test.** `test_a_part_of_a_profile_keeps_its_phases`, `test_a_part_of_a_profile_that_was_appended_in_mid_turn_heals`.
