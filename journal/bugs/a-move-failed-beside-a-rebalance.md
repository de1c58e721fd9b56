# A move failed with "no copy can be read" beside a rebalance

- **Found by.** `TestChurnOfAChainOfVersions`, in 2 of 74 runs on crowded cores.
- **How it showed.** A `redistribute` failed, though nothing was lost.
- **Cause.** A group moved between the mover's survey and its copying. The mover begins again after `ErrNoCopy` in a new epoch, but another node does the copying, and only an error's kind survives a call.
- **Fix.** It goes by the kind.
- **Cost.** Work that is unavailable for another reason is tried once more for each new epoch.
- **Test.** `TestAMoveBeginsAgainIfAGroupLeavesBeforeAnotherNodeReadsIt`.
