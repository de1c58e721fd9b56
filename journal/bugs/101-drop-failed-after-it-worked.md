# A drop or undrop whose reply was lost failed, having worked

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With one broken connection, `drop` said that there was no such signal.
- **Cause.** Clients took `not_found` on a later try for success, and the transport's own resend hid that it was a later try.
- **Fix.** All tries carry one ID. The reply is committed with the change and kept for an hour, and any node gives it to a repeat. The
  clients' guesses have gone. An undrop takes all its versions in one transaction where they fit.
- **Cost.** A parameter, two small keys for an hour, and a read before each such request.
- **Test.** `TestOnOneCluster/a_repeat_has_the_first_outcome` in `client`. `test_a_late_request_does_not_undo_a_later_one` expected a late
  copy to be refused. It now checks that under another ID, and that a known repeat changes nothing, which has passed [an independent check](../changed-tests.md).
