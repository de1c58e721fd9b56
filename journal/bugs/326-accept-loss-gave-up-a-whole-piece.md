# `accept-loss` gave up a whole sealed piece for a few pages

- **Found by** a model tester. 524,288 samples became gaps, of which 24,576 could not be decoded.
- **Cause.** The salvage asked for ever smaller spans by the ordinary read, which decodes only whole pieces, since only the whole has a checksum.
- **Fix.** `replica.Salvage` reads each file of the stripe itself, and decodes page by page. `maintain/remains.go` runs it on everything that has the piece's rows: its stripe, its spare, its stand-ins, older stripes and lost+found.
- **What vouches for a page.**
  - Every source page has passed its own checksum, which is all that vouches for an ordinary read.
  - A source that can be read to its end must have the checksum of the whole file, or none of it is used.
  - If a damaged file has to be used, every further file that has the page must agree with the decoding.
  - The decoded page must give back one of its sources, which checks the arithmetic.
  - If no page is missing, the piece must have its checksum, or none of it is kept.
- **What nothing can show.** A file that was written wrongly with good page checksums, has since rotted too, and is one of exactly *k* sources of a page. A proven stripe rules that out for the files that the seal wrote.
- **Also found.** A piece's own file that had good pages and a wrong checksum was taken as sound. With a wrong parity file, the command was refused for ever.
- **Not chosen.** A checksum for each page in the manifest. It would add 0.05% to the rows' size, all in manifests, and would do nothing for stripes that exist.
- **Tests.** `store/remains_test.go`, and `TestTheDecodablePagesOfALostPieceAreSalvaged`.
