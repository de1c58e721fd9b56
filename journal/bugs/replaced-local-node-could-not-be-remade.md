# A replaced local node could not start without its directory

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `cluster start` failed each time for a node that had once been replaced, and whose directory was then deleted.
- **Cause.** It issued a second certificate of the generation in `cluster.json`. Since [that fix](replace-without-catalog-kept-a-credential.md) the catalog takes only one. After a replacement without the catalog, that generation was also withdrawn.
- **Fix.** Such a node gets the next generation, as in a replacement without the catalog. One that was never replaced keeps generation 0.
- **Cost.** None.
- **Test.** `TestAReplacedLocalNodeStartsWithoutItsDirectory`.
