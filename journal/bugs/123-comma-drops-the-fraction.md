# A decimal comma dropped a time's fraction

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `--start 2024-03-01T10:00:00,25Z` stored the whole second.
- **Cause.** Go's parser took the fraction, and only its seconds were kept.
- **Fix.** A comma is a decimal mark in `Time.UnmarshalText`, which every time of a sample goes through. An ephemeris with a decimal comma
  is refused.
- **Cost.** None.
- **Test.** `TestATimeIsReadWholeOrRefused`, `TestEphemerides`.
