# One unreadable sector defeated a file's parity

- **Found by** a model tester who wrote none of the code (bug 393). The last copy could not be read if one sector gave an error. If the drive took seconds to give it, the disk also counted as hung.
- **Cause.** The page cache fails a whole large folio for one sector, which is more pages than the parity restores. Nothing remembered a failure, so each layer and each retry met it again.
- **Fix.** After a file's first error, `segment/flaws.go` has it read directly, by one reader at a time. It goes page by page until the bad page is known, and other readers believe that for 16 times as long as the failure took. A reread believes none. An error counts as an answer of the disk.
- **Cost.** None for a sound file. A drive that takes over 20 s for one read still counts as hung until it answers.
- **Tests.** `TestOneUnreadableSectorIsMendedHoweverSlowlyItFails` and `TestAFileIsReadAnywherePastThePageCache`.
- **Wrong guess.** Every failure was first believed for ten minutes. A model tester showed that `accept-loss` then gave up a sound last copy whose errors had passed (`TestReadErrorsThatHavePassedCondemnNoFile`).
