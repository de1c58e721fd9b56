# An appended profile lost its true length

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Sub-integrations of 0.01 and 0.0025 s both read 0.01 s once they were appended, and more could follow the short one.
- **Cause.** Python sent no `folded_seconds` with an append, and the node set it to 0.
- **Fix.** The new version's is the time before the append, with any gap, plus that of the new samples.
- **Cost.** A profile that was appended earlier can't be mended, since its length was never stored. Append it again under another name.
- **Test.** `test_an_appended_profile_keeps_its_length`.
