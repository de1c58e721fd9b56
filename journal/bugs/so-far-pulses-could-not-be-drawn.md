# A pulse found with `--so-far` could not be drawn

- **Found by.** A model tester who wrote none of the code (bug 269).
- **How it showed.** The recording was "now another signal".
- **Cause.** The plots compared the beginning's checksum with the whole's.
- **Fix.** They and `verify` share `HasInputsRows`, and the plot's job takes the same samples as the search.
- **Cost.** None.
- **Test.** `test_a_pulse_that_was_found_so_far_is_drawn_though_the_recording_is_longer`.
