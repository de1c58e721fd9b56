# An old command published a private export

- **Found by.** A model tester, as a lead.
- **How it showed.** The commands of 0.2.0 and 0.3.0.dev0 ingested a private signal's `.npy` as public, on upgraded nodes.
- **Cause.** They pass over the comment that has the embargo, and send what they would for any array.
- **Fix.** A node refuses a command that names no catalog any 32-bit samples with no project, if its user has ever been able to read private samples. A later command that has a new directory
  names no catalog in its first call either, so the node first has it ask again.
- **Not chosen.** A header that 0.2.0 can't parse would shut out 0.4.0.dev0 too, and protect no existing file. Storing the samples as private would hide plain files with no word.
- **Cost.** 0.3.0's command sends the same request for a plain file, so such a user must give it `--project`, or upgrade. Old Python packages can't be told from plain HTTPS programs.
- **Test.** `TestResultsUnderOtherNames/an_earlier_command_may_not_store_what_may_be_a_private_export`. All four releases' commands were also run, with a private and a plain file.
