# An archive named the predictor's site

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A recording from DE601, folded by the LOFAR core's predictor, gave an archive from `lofar`, and a residual of 882 µs.
- **Cause.** A telescope that the table of sites lacked matched any predictor, and the export then replaced its name. A known telescope also
  took any unknown site's predictor.
- **Fix.** A recording that names a telescope takes only that site's blocks. The archive keeps that name, unless the job had `--site`, which
  the export then notes. The table has the LOFAR stations and a few more of tempo2's sites. An export no longer chooses among the record's
  blocks, so profiles that are already stored export under their true telescope.
- **Cost.** A telescope under a private name needs `--site`. `verify` takes the blocks of a stored profile as they are (`Args.AsFolded`).
- **Test.** `TestAnArchiveNamesTheTelescopeThatRecordedIt`, `TestChoosingBlocks`. One case in the latter asserted the bug, and now asserts
  the refusal.
