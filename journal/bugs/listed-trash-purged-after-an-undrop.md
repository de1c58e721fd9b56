# Python's purge of a listed trash destroyed what had come back

- **Found by.** The model that fixed 083.
- **How it showed.** By reading, as the Python form of [083](083-purge-destroyed-an-undropped-recording.md): list the trash, and purge each
  `Signal`.
- **Cause.** The drop took its revision when it was called, and not from the listing.
- **Fix.** A `Signal` from `list` keeps that revision, and uses it if it was in the trash or has changed hands.
- **Cost.** None.
- **Test.** `test_emptying_a_listed_trash_spares_what_has_come_back`.
