# A profile that was appended after a gap could be turned

- **Found by.** A model that was confirming the [bug about slices](python-slice-of-a-profile-was-turned.md).
- **How it showed.** A whole profile that began one and a half sub-integrations after another's end was appended to it, and its pulse moved by half a turn.
- **Cause.** The gap had only to be a whole number of samples, and a profile's sample is a phase bin.
- **Fix.** A node refuses a gap that does not end where a sub-integration does.
- **Cost.** A part that begins in mid-turn can't follow a gap, even at its true time. A profile that was appended in this way stays turned, and must be stored again.
- **Test.** `test_a_later_profile_is_appended_only_at_phase_zero`.
