# A damaged dump, or one with a former owner, stayed current

- **Found by** a model tester who wrote none of the code (bug 373).
- **How it showed.** One changed byte made a dump unloadable, and every run called it current. A public recording came back as its former owner's.
- **Cause.** A run read only a dump's lines, and compared only embargoes.
- **Fix.** The owner is compared too. Each run rereads the files that have changed, and a share of the rest. A damaged dump is written again, or fails every run if it is the only copy. The dump of one name is always reread whole. See [A folder of dumps](../a-folder-of-dumps.md).
- **Cost.** A run reads 1 GiB more, and as much as gets through the folder in 90 days. It keeps a record in the user's cache.
- **Test.** `folder.txtar`, `TestVerifyFindsEveryChangedByte`, `TestRunsRereadALargeFolderInTurnAndAChangedFileAtOnce`.
