# `chirpdb sql` hung on a paused node

- **Found by.** A model tester who wrote none of the code (bug 257).
- **How it showed.** It had no answer or error in 75 s.
- **Cause.** The driver has no time limit, and a paused node's kernel answers TCP's probes.
- **Fix.** While a statement runs, the command begins another connection every 4 s. Two that get no answer end it as `unavailable`.
- **Cost.** A statement is given up after 8 to 12 s of its node's silence.
- **Test.** `TestANodeThatAnswersNoProbeIsSilent`.
