# A late purge, `undrop --into` or move undid a later change

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A purge that waited at a paused node destroyed a recording that had been brought back. A late copy came back after its
  purge, and a late move undid the next.
- **Cause.** The handlers read `revision` and did not pass it on, and the clients sent none with these.
- **Fix.** The store takes the revision from the request's context, for every drop, undrop, copy and move, and both clients send it. A copy
  also commits only while its source is as it was read.
- **Cost.** One more call before each. A move that loses to another is sent again by its client.
- **Test.** `TestALateRequestTakesNothingThatHasChanged` in `internal/storage/store`.
