# A result of 0.2.0 seemed to have no sources until it was converted

- **Found by.** A model tester saw the listing. The missed `set` came from reading the code for a lead of that tester's, whose own script did not show it.
- **How it showed.** Just after an upgrade, `list` showed results of a private recording as public, though reads were denied.
  And `set` on a deleted recording, whose name had been taken and whose owner was forgotten, was confirmed and left an unconverted result public.
- **Cause.** A result gets its sources when it is converted. A read converts it first, but a listing and the search for a deleted version's lineage take records as they are.
- **Fix.** Both work out the sources as the conversion would, and store nothing. They don't convert, since that needs the segments.
- **Cost.** A few calls to the catalog for each unconverted result, and a node's first use may read every record. A listing pays only once some `set` has been made.
- **Tests.** The two with `NotYetConverted` in their names, in `internal/storage/store`.
