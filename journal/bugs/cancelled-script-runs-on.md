# Statements sent together ran on after a cancel request

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 90 detached jobs and a `DROP SIGNAL ... PURGE`, cancelled at the fourth job, all ran.
- **Cause.** A cancel request ended only the statement that was running, which might finish without looking.
- **Fix.** It ends all of a session's work, until the session is ready again or has to wait for its client (`pgwire/work.go`). A detached job is cancelled if its statement is during the submission.
  A simple query's last tag is sent only after its drops are committed.
- **Cost.** None.
- **Test.** `TestACancelRequestStopsAllThatWasSentTogether`, `TestSQL/cancelled_script`.
