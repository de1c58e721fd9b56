# `accept-loss` called a recording whole though its manifest was lost

**Found by** a model tester that had written none of the code.

**How it showed.** Two disks were lost with both copies of a manifest, and none of its rows. Through a node that had read it, `accept-loss` said that it could be read whole, and stored nothing. After a restart it was unreadable.

**Cause.** It read the manifest from memory, and made a new version only if some rows were lost.

**Fix.** A page that is lost in both copies counts too, so the new version has a manifest on disk.

**Cost.** It rereads the manifest's pages.

**Test.** `TestAcceptingALossWritesAManifestThatIsLeftOnlyInMemory`.
