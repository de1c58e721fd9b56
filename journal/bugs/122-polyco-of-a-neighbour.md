# A neighbouring pulsar's polyco was accepted

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Six pairs of neighbours were folded by each other's polycos, into flat profiles.
- **Cause.** Names were matched by the patches of sky that they stand for, with room to spare. A third digit of declination was dropped.
- **Fix.** Names match by their digits. A B name matches a J name only by a table of about 500 pairs. A model wrote it from memory, and the
  pairs that a published catalogue did not confirm were removed, but for one former name in 47 Tucanae. A `SOURCE` with no position in it is
  checked by the header's `RA` and `DEC`. An ephemeris given beside a polyco must be for the same pulsar. TEMPO's `1748-2446a` is a name cut
  short, and not pulsar A.
- **Cost.** About fifteen pulsars that the table lacks need `--pulsar` when header and polyco use different names.
- **Test.** `TestAModelIsOnlyForItsOwnPulsar`, `TestChoosingBlocks`, `TestAnEphemerisMustBeForTheModelsPulsar`.
- **What was tried.** Tighter patches cannot work: J1915+1647 lies within the patch of B1913+16, and is another pulsar.
