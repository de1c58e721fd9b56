# After a power cut, `user renew` left the old credential alive

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The administrator's machine lost power just after `user add`. A later `user renew` reported success, and a copy of the old directory still worked.
- **Cause.** The removal of the credential's draft was not synced. `renew` took the draft that came back for its own unfinished work, and registered it again.
- **Fix.** The removal is synced. `renew` always ends with a credential that it has just made: a draft is registered first, so that it is withdrawn even if it is still on its way. That also covers drafts that are already there.
- **Cost.** A renewal that finds a draft takes a second longer.
- **Test.** `TestARenewalNeverEndsWithACredentialFromBefore`.
