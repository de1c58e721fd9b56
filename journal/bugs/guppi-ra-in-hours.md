# GUPPI's RA in hours was read as degrees

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `RA_STR = 19.6607` gave exports an RA of 01:18:38, and `list --near` missed the scan.
- **Cause.** `RA_STR` replaced `RA`, where a number without colons is in degrees.
- **Fix.** `settleRA` takes it for hours unless it is 24 or more, or equals the `RA` card. A note says so unless that card bears out hours.
- **Cost.** A signal that is stored already lost its `RA` card, so its unit can't be told: it needs its header corrected.
- **Test.** `TestAPlainNumberInRASTRIsHours`.

A model tester found that an ingest of such a file, left open by 73ec1df, does not resume after the upgrade. That stays: it would finish a signal with the wrong `RA`.
The changelog lists these files among those whose ingests must be finished first, and repeated.
