# A late request with `if_stale` replaced a later request's result

- **Found by** a model tester who wrote none of the code, while attacking the fixes of bugs 368 to 389.
- **How it showed.** It had waited at a node that was cut off, while its user corrected the DM and ran the line through another.
- **Cause.** A job only adds a version, so a submission heeded no revision. But this kind takes a slot's newest place.
- **Fix.** Clients give each try the catalog's revision. A request that would replace a result is refused if another for that input and name has come since, even one that found its result current. A client that is still there sends it again.
- **Cost.** One more read for each such submission, and one more small commit for each that is current.
- **Test.** `TestALateRequestIfStaleReplacesNoLaterOnesResult`.
