# A copied profile lost its true length

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The last sub-integration of a copy had 0.09 s for 0.01 s.
- **Cause.** Python did not copy `folded_seconds`.
- **Fix.** A copy of the same shape keeps it. Nothing can be appended after a short sub-integration.
- **Cost.** That refusal.
- **Test.** `test_a_copied_profile_keeps_its_length`.
