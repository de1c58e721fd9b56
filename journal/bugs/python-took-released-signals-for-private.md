# Python took a signal whose date had passed for a private one

- **Found by.** A model tester of [the rule for untraced arrays](untraced-copies-were-public.md).
- **How it showed.** Private samples stored `like` such a signal were public. Reading one made later arrays private to its project, and refused appends.
- **Cause.** A version lists its embargoes for good, and the client never looked at their dates. A private `like` is believed, so an ended one hid what the program had read.
- **Fix.** Ended embargoes are left out, when samples are read and again when an array is stored. A date has come if this machine's clock and the `Date` of a node's
  reply both say so: by the client's alone, a fast clock would publish. An append also needs only a signal that is as private as the array, not one with the same date.
- **Cost.** A copy of a released signal has no project, where it had the ended one. One more call for an ingest that has an ended embargo to judge.
- **Tests.** `test_a_signal_whose_date_has_passed_is_as_any_public_one` and the two after it in `test_copies.py`.
