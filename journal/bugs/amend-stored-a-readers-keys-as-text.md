# `amend` stored a reader's keys as text

- **Found by.** A model tester who wrote none of the code (bug 242).
- **How it showed.** `amend --header BW=-16` succeeded and showed the key, while jobs kept the wrong sideband. A second tester showed the same of GUPPI's `SRC_NAME` and `TELESCOP`, after a first fix.
- **Cause.** An amendment edited the finished description. An ingest applies its options before it works that out.
- **Fix.** An amendment refuses to set or remove any key that the recording's reader acts on. It applies the others by the readers' own function, `applyHeader`. A key that the bug left as text can be removed.
- **Wrong guesses, and paths not taken.** The first fix refused only the two lists of structural keys, and let removals through. Keeping each file's header, to read it again on the node, would not help with keys that change the rows, or with recordings already stored. The property test found that `ingest --header SOURCE=` removed nothing from a GUPPI file.
- **Cost.** Those amendments are refused. Ones already made can't be mended unasked, since results were made from them: the changelog says how to find them.
- **Test.** `TestAnAmendmentEqualsAnIngestWithItsOptionsOrIsRefused`, which tries about 600 changes on 13 files, and `TestTheUsualSlipsCanBeAmended`.
