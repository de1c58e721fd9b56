# An exported part of a channel lost the values in its gaps

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `export --band` wrote the filter's ringing in gaps, and a copy from that file read zeros there.
- **Cause.** The gaps were listed as a recording's, which read as zero.
- **Fix.** They are listed as inherited, like those of any computed voltages.
- **Cost.** None.
- **Test.** `test_an_exported_part_of_a_channel_keeps_the_values_in_its_gaps`.
