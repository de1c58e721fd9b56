# Checking the tests that were changed

A test may be replaced only if it was itself wrong, and only by one as strict. A model that had written none of the changes read every
change to a test, checker or harness that 73ec1df had, as far as the commit "Bring back an ingest that never closed". These are its verdicts. They come from reading, unless a run is named.

## Changes since 73ec1df

No fault test's limit, timing or seed was changed. Most changes add cases or follow a new signature. The rest:

| Tests | Verdict |
|---|---|
| Closing an ingest, in `client`, `store`, Python and the workload | Sound. They asserted that the default discards batches. The same checks are made of `--discard`, and new ones of the default. |
| Two of the trash on full disks | Sound. They asserted the eviction, and require the trash to be whole and the ingest refused. |
| `TestEmbargoesOutliveNamesAndVersions` | Sound. It asserted that a copy's owner controls the original. |
| Python's equal appends | Sound. An error replaces a warning, and the samples and version are still checked. |
| `test_a_late_request_does_not_undo_a_later_one` | Sound. An unknown request is still refused, and a known one must change nothing. |
| `test_the_kernel_watches_every_connection` | Sound. It asserted the socket option that was the bug. A real connection's packets are dropped instead. |
| `aDumpComesBack`, `TestStoredClusters`, the count of a segment's markers | Sound. They allow for new fields and files, and compare exactly. |
| Pulsars' names and sites | Stricter: an exemption for neighbours has gone. |
| Formats | Sound. They asserted guesses, and check the same samples once the option is given. The inputs that were guessed at have tests of their refusal. The start of `sample_vlbi.vdif` is given, so only `sample.vdif` checks that it is read. |
| `TestAMoveByAHomeThatLacksFilesLosesNone` | Sound. It required the early end of a move. `TestAMoveWaitsForTheFilesOfBothHomes` keeps its other checks. Two tests that reached a half-moved group by the bug make one directly. |
| `TestOldCopiesStayUntilBothHomesHaveThem` | **Weaker**: the leaving node no longer collected after the move. That is put back, and passes. |
| `TestNothingIsRebuiltUntilMaintenanceEnds`; three that drain before they remove | Sound. Only their preparation changed. |
| `settled` in `store`, and the files of a restored cluster in `cmd/chirpdb` | **Weaker**: both passed over the new notes of ingests. `settled` requires again that none is left, except in one test that never collects. The second is kept, since notes linger for a tick. |
| `TestOldVersionsInTroubleAreConvertedOrDropped`, `TestFailedAndFullDisksAreSteppedAround`, pgwire's `await` | Sound. Only their preparation or their waiting changed. |
| The rebalance's tests | Stricter: their data and pace are as they were before they were shrunk. |
| The models of Raft, `AwaitRepair`, `healthy` | Stricter. A learner keeps a lost leader, as in etcd, and any doubt in the status counts. |

A third model read the later changes, as far as ec2c1d5. It found those of the twins, the data directories and the ports as strict, and two tests **weaker**:

| Test | Verdict |
|---|---|
| `TestAJobThatMeetsFullDisksGetsTheRoomOfTheCaches` | It stubbed the call that empties caches, and timed more than the retry. It fills real caches, lets the call through, and times the retry alone. Without the pause it fails at 0.2 s. |
| `TestASegmentWorksOnWithoutAnOlderDirectoryThatHangs` | It let a removal that was under way fail. [The bug's file](bugs/older-directory-hung.md) has the remedy. |

### Testers' scripts that can't pass as they are

| Script of | Verdict |
|---|---|
| [Bug 1](bugs/001-move-ended-early.md) | Sound. It gives up if every piece has arrived when the status is first clean, which the fix ensures. Without that it went on to wipe the second node, and every row was read. |
| [Bug 97](bugs/097-replaced-member-keeps-catalog.md) | Sound. Without its wait for the old machine to count as up, it passes, and still fails on 73ec1df. |
| [Two machines as one node](bugs/two-machines-were-one-node.md) | Sound. With the nodes' lists deleted too, the old machine does not serve, and acknowledges nothing. |
| [Bug 115](bugs/115-time-parameter-refused.md) | The script is right. It passes with the cast that the manual gives; without it, asyncpg's range is still refused, with a clear error. |
| [A paused first node](bugs/asyncpg-stuck-on-first-node.md), [the columns of 0.2.0](bugs/columns-moved-since-0-2-0.md) | Not run. Both are right, and what they show is not fixed: a hang that no node can prevent, and an order of columns that can suit only one release. |

### The catalog's fixes

Another model, which had written none of these fixes, checked them.

| What | Verdict |
|---|---|
| The script of [bug 26](bugs/026-rot-hid-records.md), which reads a new line of the log | Sound. The line is written only for a node that was chosen to found, which is all that the script asks of it. Its verdict still comes from reading all 40 versions, and was `kept` in a run. |
| Administrators who come back though the log shows them removed | **Unsafe**, and [fixed](bugs/restore-revived-a-withdrawn-credential.md). The tester's script uses the withdrawn credential, so it can't pass as it is. With `user renew admin` added it passed, and the old credential was refused until then. |
| The script of a restore on full disks, which never reaches its restore | Sound, but narrower. `TestAFullDiskIsNotTakenForRot` fails if a full disk counts as damage. By reading, only damage hides a log from a restore. No test runs a whole restore on full disks. |
| `TestLogsOfFailedMembersDoNotPileUp` sorts the names that it expects | Sound. The listing is sorted by name, and `log-2-` comes after `log-13-`. It requires exactly the same three logs. |

## Tests that had not been seen to fail

Each fix was taken out of a copy by a small edit.

| Bug | Without the fix |
|---|---|
| 82, 83, 85, 86, 101, 103, 106 | Each test failed, for the bug's reason. |
| 41, 107, the far clock; an export's files that are taken back, a position's rounding, an ephemeris of another pulsar | Each test failed, for the bug's reason. |
| 99 | The test failed, but covered only the writer, and not that reads use it. `TestAReadUnderWayEndsWhenItsUserIsRemoved` is new, and gets all 16 MiB without that. No test shows that dumps and backups use it. |
| 102 | The test failed for another reason, since its giver was an administrator, who is never denied. It also has a plain user, who is denied without the fix. |
| 105 | **`TestOnlySilenceEndsATransfer` passed**: its connection forgot its deadline between calls. On a `net.Pipe` it fails with one deadline for a whole body, or for a whole reply. The window's test failed as it should; none shows that an ingest uses the window. |

## Tests that were eased before 73ec1df

| Commit | Verdict |
|---|---|
| d4a5c7c shrank the simulation's sample | **Put back**: three drawn faults and one enumerated case in every scenario, and the recording that was not synced. |
| 1d0e98c doubled a pulse's width | **Put back** to 0.02 of a turn. The width is 0.012. |
| aaafb7e runs 8 tests at a time under the race detector | Kept. With 32, on 20 cores under a load of about 100, nine packages passed with no race. In `store`, tests lost their catalog, and two others failed, probably since a stopped node was given up before they looked. That proves little, and it was not tried on an idle machine. Starvation is still little tested, and `node`, `sql` and `client` are not raced. |
| 61fa79c simulates a busy member's clock | Sound. A member that the machine stalls is rightly left, and the checks are the same. |
| b82f62e tries up to 16 jobs of twins | Sound. Stealing is allowed, every job is checked, and one must keep a bound 16 times tighter than the first. |
| 8312af4 tries 8 times to meet a fault | Sound. Every try is checked, and a broken promise ends the tries. |
| 2782d5d fakes idle machines | Sound. Calls are shared only on such machines, and the bounds are the same. |
| bb17f70 relaxes the even spread | Sound. Short signals lie on fewer nodes by design, and the test bounds how few. |
| 4bb7088 excuses a batch that is sent again | Its narrowing is sound: two nodes must have been out during the attempt, or within 10 s before. They need not be the batch's holders, which is wider than the promise. |
| c320250 shortens a closed ingest | Sound for `--discard`, which alone uses it. The default close is held to the whole length (below). |
| b38c74c forgets calls that a restore gave up | Sound. The promise excepts them, and the scenario must find those versions whole in lost+found. |
| `check.py` | Narrowed since, which needs a check of its own. A probe's `NotFound` is excused only before its signal was made, and a restore may forget only the very version that was moved. It still allows 120 s without success. Its workload names a project in each ingest, and takes a read's `55000` for a drop, which is then judged. |

`run` still keeps the catalog's unsynced writes, and the simulation has no etcd and no pauses.

The run with 32 tests at a time also ended in a panic: the tests' own etcd closed its database under a call. It waits for its calls. That was seen once, and has no test.

## Closing with batches missing

The harness never did this, which is the default. A further client, and the scenario `close-with-hole`, withhold batches in the middle of an ingest and close it.
The version must have its whole length, with zeros and gaps in just the hole, and jobs on it must match the reference. With a close that discards, the scenario fails.
All 544 cases of its enumeration passed, and so did the harness on real nodes.

## Changes since ec2c1d5

A model that had written none of them read every change to a test, checker or harness that ec2c1d5 had, as far as 0e5f7ae. Three are **weaker**. The verdicts come from reading, unless a run is named.

| Tests | Verdict |
|---|---|
| `TestALostNodeIsRemovedBesideLostAndFoundAndADiskThatHasBeenRebuilt` | **Weaker**. It still fails without its fix, but its wait for the census hides a cost of [a later one](bugs/remove-retired-both-holders-of-lost-and-found.md). Without the wait, or with one for a clear status instead, the node was not drained in a minute. So a node that is lost between a clear status and the census needs `--accept-loss`, though nothing is lost. **Mended** as the checker proposed: status waits for the record, and the test for status. |
| `TestAsyncpgPassesOverAPausedNode` | **Weaker**: it allows 60 s, where it allowed 8. With a port that resets after 42 s, it and the port's own test passed. It passes with 8 s, which is **put back**. |
| `TestDropsTooLargeForOneTransactionAreAllOrNone` | **Weaker** in one way: its node fails after each commit of a drop, and no longer of a purge. With a purge, its checks of the janitor pass. Otherwise it is stricter. The purge is **put back**. |
| The other tests of large drops | As strict. The old test of gifts, run again, fails only on its count of plans, since a drop first tries one transaction. Readers are checked at every revision. |
| `TestAJobThatMeetsFullDisksGetsTheRoomOfTheCaches` | Stricter. Without the pause it fails at 0.2 s. |
| The lock in `faults/sim/cluster.go` | As strict. It only waits for a kill that is under way. A node that ends unasked is still blamed. |
| `check.py`, `doctor.py` | Stricter: fewer errors and forgotten versions are excused, and two more forgeries must be caught. |
| `caller.py`, `record.py` | As strict. A read's `55000` is documented, and passes only if the signal was dropped then. The same signals are private as before. |
| `TestRaftSendsNothingToAWithdrawnCertificate` | As strict. It counts 200 refusals in place of 30 s, and fails on any request. It failed without the fix. |
| Rot in the catalog, a hung older directory, copies of a cluster, withdrawn nodes in SQL, Python's private arrays | Stricter. Expected failures are plain checks, with more cases. A removal under way must succeed again. The one inverted check asserted that work on a sound disk ends. |
| Restores that wait for added nodes; `LastNode` and `Joined` in the helpers | As strict. A node that can't know of later ones must refuse, and every commit is then read. The simulation gives `Joined` as the command does. |
| An open ingest's notes, old backups | As strict or stricter: they restore and read the samples. The old test of two copies of a note passes too. |
| `TestEmbargoesOutliveNamesAndVersions` | As strict. It asserted a refusal that the manual denies, and checks that the original's result stays private. |
| The rest | As strict: shared helpers, new arguments and added cases. |

The two tests of [a replacement without the catalog](bugs/replace-without-catalog-kept-a-credential.md) both fail without the fix: a generation is repeated, and a node that should be refused runs on.
One of them also fails if the running nodes are not asked, and the other if users' files are not rewritten.

The README's eight known issues and the eight tests that are expected to fail match one to one. Each was run, and failed for its bug's reason.
Three second cases have no test: an observation that was used as a response, a `ca.pem` from an old copy of the cluster's directory, and a result of a copy from `lost+found`.

## Changes since 0e5f7ae

A model that had written none of them read every change to an existing test or helper, as far as 9f2bfde. Two are **weaker**, each narrowly. Nothing in `faults/` changed. The verdicts come from reading, unless a run is named.

| Tests | Verdict |
|---|---|
| `test_a_node_that_waits_for_the_catalog_is_not_taken_for_dead` | **Weaker** in one way: it takes an answer at any time, so it would pass if the call never waited. It should require that the call outlasts twice `QUIET`. The old test was wrong, since a recovery rightly answered 1 call of 6. Without the fix it failed 6 runs of 6. That requirement is **added**. |
| `TestAnEarlierReleasesGiftHasNoHoldOnWhatWasKept`, in place of two | **Weaker**: three checks have gone. The giver's `set`, if it comes first, leaves the gift private; the receiver can't read what was kept; a later result follows the gift. All three passed when run again. It adds checks of earlier results. They are **put back**. |
| `TestGUPPISeriesWithLostRepeatedAndCutOffBlocks` | As strict. It asserted a guess where two blocks fit two readings. Those trials must be refused, and give the same samples and gaps with the option. The seeds are the same. |
| The generations in two restores of `host` | As strict. They compare exactly, and more certificates are withdrawn. |
| `test_slices_are_stored_in_turn_whatever_the_first_was_not_given` | As strict. Its old case is refused, as it must be: it can't be told from appending another kind or rate, whose refusal has a test. `all_left_out` fails if defaults are compared. |
| The three that the last check found weaker | **Mended**, and they pass: 8 s, a purge, and a wait for status alone. |
| `TestAResultThatAnEarlierReleaseMadeFromACopyStaysWithIt` | Stricter. An expected failure is a plain check, with four cases. |
| `test_an_array_is_public_until_the_program_reads_private_samples` | Stricter. It asserted the leak of weights, which two new cases forbid. |
| `TestALongSearchOfAShortSignalIsCutIntoSectionsIfTheDisksHaveRoom` | Stricter. It requires the same ten sections, and none on small disks. |
| The rest | As strict: moved tests, shared helpers, new paths and arguments, and added cases. |

The README's twelve known issues each have a test that is expected to fail, and no such test lacks an entry. Each was run, and failed as expected.
Three second cases have no test of their own: an observation that was used as a response, a `ca.pem` from an old copy of the cluster's directory, and a machine that replaced one which an earlier restore gave up.

## The tests of families, and two that were mended

A model that had written none of them checked 2102d1a1, a04f9a73, 4e742e01 and 60897aed. Each fix was taken out of a copy by a small edit.

| Tests | Verdict |
|---|---|
| `TestAnEarlierReleasesGiftOfACopyHasNoHoldOnItsDeletedOriginal` expects the administrator, not Ann | Stricter. The old test asserted a guess: the records are the same if Bob was given both. Bob is still denied, and Ann is too. It fails if the embargo stays with Bob, or goes to Ann. |
| The same test deletes a pin | Sound, but **narrower**. The pin kept the original's record, which rightly let Ann in, so the test had never reached a deleted original. An upgrade's restart ends such a pin, though not a job's. That case is **put back**, as `TestAPurgedOriginalThatIsStillPinnedIsItsOwnersAlone`. |
| `TestACopyFromLostAndFoundOfACopyFollowsTheOriginal` | Stricter. It checks a result too, and fails without its fix. |
| The three checks that 60897aed put back in `oldcopies_test.go` | As strict: all three are there, and the first two for both gifts. They fail if a family ignores owners, or if a recording is read by the logged owner. |
| `test_a_node_that_waits_for_the_catalog_is_not_taken_for_dead` | As strict, by reading. The call must outlast twice `QUIET`, timed before the members resume, whether it is answered or refused. |

## Changes from eb6d701 to 6e6d623

Four models that had written none of them read every change to an existing test or helper. The verdicts come from reading, unless a run is named.

| Tests | Verdict |
|---|---|
| `catalogtest.StartPatient`, for `membertest` | **Looser in principle**, and accepted. Leases last 20 s, not 3, so a stall of the process no longer fails tests that are about something else. With renewal switched off, `catalog`'s own tests still fail. |
| `TestAnyBoxReadsBackFromAnyLayout` | Looser at first: after a stalled write, a repair could have hidden a missing copy. It now checks for two sound copies before any repair, and its count of files is exact. Accepted. |
| `TestALeaderNoticesRotInAPagesLength` | Its set-up takes any crash in `freepages`, since bbolt's checker races with the panic. The assertion is unchanged. |
| `TestAFileThatIsBeyondMendingHoldsUpNoRemovalOfAnotherNode` | **Narrower.** It asserts, but stops the node only once the damage is known. With the old steps the node was not drained in 2 runs of 3. That refusal is meant: a node that died first may have the sound copy. |
| `TestSetOnADeletedAppendOfFormat1…` | **Another promise.** It wanted `set scan@2` to reach both results, and now wants a refusal, after which `scan@1` must cover both. |
| `TestARestoreWithNoRosterWaitsWhileTheSilentNodesCouldRecover` | Rightly replaced, by `TestARestoreWaitsForEveryNodeThatMayHaveALog`. Two of its cases required the bug. |
| `TestARestorePrefersALaterBackupAndGivesUpNodes` | The same assertions, but it no longer covered a restore that is not shown the cluster's directory. |
| `TestARecordingThatIsLoadedAfterItsNameWasUsedAgain…` | Stricter, but of another case. The old one is **put back** as a test of its own. |
| `TestGUPPISeriesWithLostRepeatedAndCutOffBlocks` | As strict. Samples and gaps are exact by the new rule, and the checker's own model agreed on the real system. |
| The rest | As strict or stricter: expected failures that became checks, shared helpers, and added cases. |

The script of [bug 51](bugs/051-segment-number-given-twice.md) can no longer tell, since it needs a restore to go on without a silent node. Its file has the independent check, and the test that takes over.

## Changes from 6e6d623 to the release

Eleven more models that had written none of them checked these.

| Tests | Verdict |
|---|---|
| `TestARecordMakesItsResultAgain` | **Weaker** when its polyco's blocks were made to agree: a record with only the first block passed. With a drift between blocks, one that lacked the first still did. It now counts the blocks, and fails for that mutant. |
| `TestMatchesReference` in `detect` | Its blocks jumped by 0.35 turn, which a fold now refuses. At 0.015 it catches the same mutants. |
| `TestARestorePrefersALaterBackupAndGivesUpNodes` | The case that it had lost has a test again, which fails with `Untold: false`. |
| `TestALoadWhoseOwnerIsForgottenGoesAheadIfNothingFollowsIt`, deleted | Rightly replaced, by the opposite promise: that load is refused. |
| `TestADumpWhoseOwnerIsForgottenIsOneSignal…`, deleted | **Narrower.** Nothing had its owner load a second time, after a stranger. That is **put back**. |
| `TestAGroupThatFitsNowhereIsCopiedAsFarAsItGoes`, replaced | It asserted the bug. The other tests of room are as strict. |
| `TestFromEightNodesToTenLittleMoreThanTheLeastMoves` | Its least is taken from the disks, not the nodes. That is looser only where a node's disks are uneven, and rightly so. |
| `newWedge`, the set-up of two tests of half copies | As strict. Its disks have more room than before, since they had sometimes shrunk too far for any rebuild. Both tests still fail if no surplus is deleted. |
| `TestANodeThatMissedARestoreAcceptsOneThatItPutBack` | **Looser** at first: it no longer checked the removal's error. That check is **put back**, as the checker proposed. |
| `TestEarlierDirectoryPutBackIsNoticed` | As strict. It waits for the index, and so no longer swaps a directory while that is being made. |
| `TestAnotherUsersJobCachesAPlacedSignalAndLeavesItThere` | As strict about using a cache: it fails if none is used. It no longer checks a read over the wire, which a test in `replica` does. |
| `make race` | **Looser in time.** A package may take 20 minutes, not 10, since the stores' has grown to seven. No test's own limit changed. |
| The rest | As strict or stricter. |

## Tests that [assumed no stall](bugs/tests-assumed-two-copies-and-no-lag.md)

One more model that had written none of them checked these, most by breaking the system on purpose. It judged by reading that the old tests were at fault.

| Tests | Verdict |
|---|---|
| `TestTwinsCommitOnTwoNodes` | **Weaker** at first: it missed one write in 200 that was sent away. It has the checker's change, with which it catches that about as often as before. |
| Four tests in `replica` of where a write goes, and `filesOf` in `service` | **Narrower.** They keep stalls out, or leave out third copies, and so missed a write that stalls too soon. The checker's `TestAWriteTriesNoThirdDiskBeforeItHasStalled` covers that. |
| `TestASecondRestoreLosesNeitherHistory` | Slightly narrower, and rightly: it allows further copies of the same files. Only read and run. |
| `make test` | It runs a package for every eight cores, not for each. No test's limits, seed or workload changed, but **less contention shows fewer races**. CI's stated budget is 30 minutes, not 15. |
| The rest | As strict or stricter. |

An independent model also checked that `make race` gives each process 16 tests, though that entry had said that none did. It found it **narrower**: races between tests of different batches go unseen.

## Changes since 0.3.0

A model that had written none of them read every change to a test, checker or harness that c9599387 had, as far as de4f56ff. It did not read the new test files, but for Python's of private arrays.
The verdicts come from reading, unless a run is named. No seed was changed. All that is **put back** was run, and passes unless it is said to fail.

| Tests | Verdict |
|---|---|
| `TestANodeIsReplacedBetweenARestoreAndTheStart` | **Weaker**, and an expected failure went though its bug stands. Nodes that are started by hand refuse the replacement, even if the restore was shown the directory, which 0.3.0 allowed. **Put back** as `…AndAStartByHand`, which fails both ways, and checks the remedy. |
| `TestAFileThatLostAndFoundSharesWithAVersionCountsOnce`, deleted | **Weaker**. **Put back**, and fails: after a restore that loses a small append, 18.9 MB count as 35.7. |
| `TestANodeIsNotRemovedWithASoundThirdCopyOfAFileInLostAndFound` | **Weaker**: its rot had moved to before the restore. **Put back** as two. It passes once the holding has given up the files. `…JustAfterRotIsFound` fails, since until then the node may be removed. The checker first took that window for a lasting fault. |
| Results that the upgrade can't trace, and loaded results of older copies | **Another promise.** They are private, where the tests had asked that they follow their sources. Once its owner publishes one, a `set` on the source misses it. That is **put back** as an expected failure, with two cases. |
| `TestPgxRefusesAWithdrawnNode`, `TestAsyncpgKeepsItsPasswordFromAWithdrawnNode` | **Weaker**: neither tried a string with a password. Both are **put back**. |
| `TestARebalanceCopiesNoMoreForAFailureBetweenTheVersionsOfARecording` | **Weaker**: its successor had no fault, half the nodes, and no check for files left over. **Put back** as `…AFailureHalfWay`, with the old sizes and limits. |
| `TestAGroupIsSplitThatOutgrowsItsHome` | **Weaker**: the test itself began the move. The unaided case is **put back**. |
| `TestARuinedFileIsMendedFromAnOldDisk` | **Weaker**: a read came before the check, and could have caused the mend. A clear status is required first. |
| `TestAVersionDroppedSinceTheBackupDoesNotStopSorting` | **Weaker**: it purged the very version that might stop the sorting. **Put back**. |
| `TestASecondRestoreLosesNeitherHistory` | **Weaker**: the second history's files could stay outside lost+found. **Put back**. It still waits for the first's, which came back at once in 0.3.0. |
| `TestWeightsOfDedispersedVoltagesFollowTheDefinition` | **Weaker**: it no longer ran the default. That must give the same weights, but for partial ones that it clears. |
| Two deleted tests, that a load publishes neither a copy nor its original | **Narrower**. Their refusals have gone, but not the promise. **Put back**. With a real cluster of 0.3.0, upgraded, such a load published nothing in three cases. |
| `TestSavedProgressIsMendedThoughNoNodesStateChanges` | **Weaker**, and accepted. Its old form fails: a checkpoint's file that vanishes waits for a read or the scrubber, where the driver looked every 10 s. Its bug, rot that was found and not mended, is still covered. The risk is a job's time. |
| Three former expected failures of groups that fit nowhere | Stricter in what they check. They wait a minute, as other tests do, and not 150 ticks. |
| `TestARebalanceCopiesNoMoreForNodesThatAreSlow` | Stricter. Its faults moved to other calls, and a count showed that each of the five refusals is met in full. |
| `TestCopiesThatShareARackWaitForRoomInAnother`, `TestNoSplitBeginsWhileOnlyOneNodeHasRoom` | Sound. Their old cases are kept, and must end in two copies. |
| Two drains beside a full lost+found | Sound. The node must stay undrained, which is what the unclear status stood for. |
| Python's tracking of private samples | Another promise, and a safer one: all 26 ways of copying, and files, give an array that only its owner can read. |
| Tests of a driver's mending, an order's date, rounds of splits, exact names and `Target.Exact` | Rightly deleted with their code. |
| `TestPastFailures`, whose `maintain-in-rebuild` strikes at another step | Sound. Without its fix it failed 2 runs of 10, for the bug's reason, and 0.3.0's case 4 of 10. `TestTheAuditOfANodeThatIsCutOffWaitsForIt` failed all 10. |
| The simulations of the cluster and of recovery | Stricter. |
| The rest | As strict or stricter. |

### Scripts' stand-ins

| Bug | Verdict |
|---|---|
| [139](bugs/139-guessed-descriptions.md), the rounded header | Sound. With 0.3.0's `rate.go` the test fails for 68 headers, the script's among them. It takes any refusal, but another test requires real bands to be read. It leaves out what remains: `BW 271` for 270.996 MHz gives a rate 1.4e-5 out. That has an expected failure again. |
| 149, asyncpg's password | Sound for the default string: it fails if that has the password. The script is right too, since a string made `--with-password` still gives it away. That has an expected failure again. |

## A set-up that counted files, and waited for bytes

`TestASplitThatIsInterruptedResumes` let four disks take four files each, and waited for 10 MiB to arrive. In 6 set-ups of 1,790, small files took so many of the sixteen places that it never could.
A disk with 3 MiB or less may now take one more file. The 10 MiB, a disk's most of 4 MiB, and all that follows the interruption are as they were. None of 1,120 runs then failed.

## Not changed, though it can fail on a starved machine

`TestNothingIsDeletedAfterARestoreThoughOneOfTwoNodesIsLateToReportItsDisks` failed in one of eight runs of its package, and in 41 of about 500 with 96 running at once. It wants each file under its old name on its old disk.
In all 41, every file was still on two nodes, counting links in lost+found. In the three that were read, lost+found had adopted the missing one. A trace showed why: the signal was purged and freed before a disk had been sorted, so the sorter knew no holding for its files. The test now waits until the working disks are sorted.

## A group that was two

`TestAGroupThatFitsNowhereFillsNoDisk` failed in 18 of 480 runs, twelve at a time. Its writer heard halfway through the ingest that the other disks were full, and named no further home from then on. So the rows were in two groups, and the smaller one did fit.
The set-up now waits until every node has heard. It then failed in none of 480.

## Copies that arrive after a collection

`TestAJobThatEndsLeavesNoCheckpoints` failed under the race detector, and in 7 of 66 runs on a busy machine. What was left were new copies of the job's saved files, and once six files in their old places too. A second collection, at once, left none in all seven.
That test and one other now collect up to three times, with no pause, and expect the same counts. Which part of upkeep made the copies was not traced.
In 2 of 84 further runs the test's own `Tidy` lost a race, presumably with the janitor. It is now repeated then.

## Changes from de4f56ff to 0.4.0

A model that had written none of them read each change that removed or altered a line of a test, checker or harness that de4f56ff had. Of test files that were added since, it read such changes only in `faults`, `cmd`, `cluster`, `server`, `store`, `replica` and `service`.
The verdicts come from reading, unless a run is named. No case's seed was changed.

| Tests | Verdict |
|---|---|
| `awaitThirdCopies`, for the stored clusters | **Weaker**: on three nodes, margins were checked only as a total that the cluster reports. It now also looks on the disks for each version's files, which must be on three nodes. That passes for all nine archives, but was not tried against a broken build. |
| The scenario `seal-rebuild` | **Weaker**: it lost its job, and `seal-degraded-job` has only one home away. **Put back** as `seal-rebuild-job`. Its homes return if the job is long held up, which fails a case with no fault. Any fault excuses that, not only one that takes the catalog's majority. |
| `TestANodeThatIsKnownToBeSlowKeepsOnlyTheMiddleOfItsRun` | **Weaker**: it passed over any number of short runs outside the node's own. They count towards its limit again, and must add up to under a quarter of it. |
| `make test` | **Looser in time**, and accepted. A package may take 20 minutes, or 60 on a small machine, not 10. On two cores `faults/sim` took 15 and `cmd/chirpdb` 12, partly beside other work. No test's own limit changed, nor the fault harness's. |
| The simulation's sample and steps | As strict for the older scenarios. Those of seals get drawn faults but no enumerated case, and half of the paired ones are left out, so they rely on `make sim`. No fault strikes at a ping. |
| `TestEachAlertFiresAndClears` | Stricter. The alert for unsealed recordings has another promise, and the test checks both sides of it. |
| `TestStepsThatAreSlowWithNoQueueAreNotHeldBack` | Stricter. An expected failure that asked for half the steps is a check of all, for ingests too. |
| `crowdOut`, changed twice | As strict. A worker really forgets its run, where one reply had said so. The final checks are the same. Two tests of unanswered attempts went with their code, so none covers rows that a beaten attempt leaves. |
| `TestSetOnADeletedAppendThatHasACopyIsNotConfirmedInVain` | Stricter. It waits for the record to go, where it had counted two rounds, and also checks access while the record lasts. |
| `TestAJoinComesBackFromLostAndFoundOnlyWithItsMembers`, `TestWhatEachRequestCostsTheCatalog`, the bounds in `bench/model` | Stricter. |
| The seats in racks of 6, 1 and 1; a flapping node's third copies | **Another promise** each, and checked as closely. |
| `settled` and `safe` in `store`; files in `found_test.go` | Sound. They allow third copies only of pages and of rows placed by hand, and a copy may go only if lost+found has two. Several older tests now run with two copies, as they had before. |
| `TestFailedAndFullDisksAreSteppedAround` | Sound. The kind of refusal may take a moment to settle, but any success still fails it. |
| The outages in `health` | Sound. Witnesses report a restart too, and one test's gaps are longer since quick returns now count as flapping, which has its own test. |
| Renewals through a follower; outsiders' view of a job's times | Each lost a check, and each has had it **put back**. |
| Tests of thefts, of the order of several pulsars' results, and of a grown cluster's wiped founders | Rightly deleted with their code, or replaced by tests of a whole job or cluster. |
| `TestHalfCopiesOnTwoDisksHoldUpNoRebuild` has 40 steps, not 20 s | As strict. It passed 25 runs, and failed 3 of 3 when no surplus was deleted. |
| `boot` and `run` in `store` | Sound. They end only what a process's exit would end: its indexing, and its claim to be janitor. |
| The rest | As strict or stricter: moved scenarios, new signatures and added cases. |

### Do the stored clusters age?

Their trash and spare expire on 15 and 16 January 2027, and their jobs a month after they ran. A copy of the toolchain whose `time.Now` runs ahead built both the tests and the nodes.
All nine archives passed at 200 hours and at 400 days. Once its trash has expired, an archive tests `undrop` only after a restore, which renews it.

### Guards, and two cores

`make guards` held for all 211 proofs, `seal-tried-mark` among them.

`make test` on two cores, from a lone clone, failed two tests. Both were the system's fault, and neither test was changed: [surplus copies went to lost+found](bugs/surplus-copies-went-to-lost-and-found.md), and [a listing raced with adoption](bugs/found-listing-raced-with-adoption.md).
With both fixed it took 33 minutes, on a busy machine and with 22 packages' results cached, and failed only the case `flap,9,0`. That failed 2 of 27 runs by itself, and none of 71 without 844b120a's wait for a ping. Counting a rejoin as a restart was a wrong guess: 13 of 80 failed.
Neither run reached `faults/nemesis`.

## Twenty-four tests that were eased before 7ae9a93a

A model tester listed these from reading c9599387..7ae9a93a. A model checker that had written none of them judged each against 3914f825, and others judged the weaker ones again at a1571fe9 and d5085181. One is as strict, twenty-two are restored, and one is still weaker: 13.
**It did not itself read the 264 commits of de4f56ff..7ae9a93a**, but for these changes; the section above is another model's. Verdicts come from reading, unless a run is named. Nobody else has checked its own changes, in 29d82bf5.

| # | Test | Verdict |
|---|---|---|
| 1 | A grown cluster's wiped founders | **Restored.** They must wait, in the simulation and as processes. What remains, through an unused copy of the administrator's directory, is an expected failure. Those tests don't try SQL. |
| 2 | A job with two homes away | **Restored**, as `seal-rebuild-job`. Any fault still excuses a hold-up. |
| 3 | A purge just after a restore | **Restored**, as two `TestAPurgeJustAfterARestore…` that count links. 25 runs passed, and both fail without `collect-linked`. |
| 4 | A checkpoint that vanishes | **Restored** with its fix, as `TestSavedProgressIsMendedThoughNothingReadsIt`. |
| 5 | `filesLeftBy` collects three times | **Restored.** The nodes must reach the count unaided, and it must be the same three of the collectors' rounds later. The late copies were never traced. |
| 6 | A refusal by full disks | **Restored** in kind: only "being deleted to make room" may precede `Overloaded`. 25 runs passed. The immediate check met that error in 2 of 17 runs even `withTwoCopies`, where pages still have third copies. |
| 7 | Claims after a leader's pause | **Restored.** A claim after the pause has one try. The lost leases were [traced](bugs/other-tests-starved-the-leases-holders.md), and all 40 must still be kept. |
| 8 | Simulated nodes start at once | **Restored**, as a scenario and a fault, both named `late-start`. CI runs four cases of the fault, and `make sim` the rest. Under it, lost+found is [not checked for strays](simulation.md#a-late-start-as-a-fault). |
| 9 | A crash's cost | **Restored.** Behind a slow link, the time is bounded by the lost share and its bytes. The four such cases took 25% to 71% of that. |
| 10 | Seats in uneven racks | **Restored** as far as the stated trade allows. `catalog status` names each rack that the catalog needs, and 20,000 layouts check which. No test reads the line that it prints. |
| 11 | The simulation's sample | **Restored.** Every scenario runs, with an enumerated case. |
| 12 | A result's commit beside a drain; the second janitor's error | **Restored**, on four nodes. 25 runs passed. The first also passes without `publish-looks-again`, so it is no proof of that guard. |
| 13 | Shared bytes count once; a replacement before a start by hand | **Weaker** in part. The first is an ordinary check again, but of less (see the last section). The second is still an expected failure, and a known issue. |
| 14 | Third copies after a restore; a read after a second one | **Restored** with [their fix](bugs/a-restore-took-third-copies-and-delayed-reads.md). The two cases that it leaves have no test. |
| 15 | `crowdOut` | **Restored.** It has a deadline, and restarts a worker both before and after a task. It fails if no restart came. |
| 16 | A slow node's tasks | **Restored.** All are counted, and the strays are bounded. |
| 17 | Limits of flapping and lag | **Restored.** Both sides of each are tested: returns of 2 and 12 s, and waking 75 and 76 ms late. So are a drain and a rebuild that need a marked node. |
| 18 | The simulation's check for leaks | **Restored.** Lost+found is checked before its purge, and a load's keys are excused by kind. Any file of a name that changed after the backup is excused. |
| 19 | Health under faults | **Restored.** Four faults at pings and probes must change no verdict, and real processes must name the node with a slow disk or link. One that stutters or flaps need not be named there. |
| 20 | Two tests that don't always fail without their fixes | **Restored.** By its author's runs, the first failed 400 of 400 without its guard. `cut-in-audit` requires the audit to outlast the cut: it failed 10 of 10 without the fix, and passed 5 of 5 with it. |
| 21 | Three tests with two copies only | **Restored.** Each has a form with three copies. That of sparing a node leaves out a damaged copy. |
| 22 | 300 calls with a tick of a minute | As strict. Its subject is one connection whose calls end apart, and both checks stand. Resending has its own tests. |
| 23 | A wait for surplus copies | **Restored.** The wait has gone. 42 runs passed, 22 of them on crowded cores. |
| 24 | Acknowledged batches at a kill | **Restored**, as `TestACloseKeepsEveryBatchThatWasAcknowledgedToAKilledCommand`. |

## Changes since 7ae9a93a

The same checker read every hunk that alters a test or harness of 7ae9a93a, and the later changes to test files that were added since, **as far as 09f06602**. It did not read new tests as such. No fault case's seed was changed, nor its time limit raised.

| Tests | Verdict |
|---|---|
| `TestEveryStepKeepsItsInvariant` | **Weaker** at first: with half of `MayDoWithout` deleted, all of `placement`'s tests passed. It now has the whole rule. |
| `TestARebuildInAnOutageLeavesRoomToWork` | **Narrower.** It asserted a bug, and still fails if no room is spared. But it now rebuilds none of its 16 rows, where it had rebuilt 12 or more. No test has a sparing rebuild that gets part way. |
| `TestLoadsOfAForgottenSignalHaveTermsOfTheirOwn` | **Weaker** at first: it lost its check of a copy from lost+found. That is **put back**. |
| `TestARestoredRecordingTakesNoAmendmentForItsStripes` | **Weaker** at first: it took any error. That check is **put back**. |
| `TestAnOpenIngestKeepsFewOfItsGapsInTheCatalog` | **Looser**, and accepted. Its dense case went, and is back with 600 KiB, not 256, since folds come at other batches. Unfolded, it would take about 2,400. |
| `TestTheStepsBringAnyGroupToFitHomes`, `TestFurtherHomesAreFitApartAndStay` | Sound. Only a flapping site excuses a second move, and it is appointed only if no fit one can be. |
| `TestASealIsOnlyPutOff…`, `TestALonePieceThatIsLost…`, `TestNoNodeIsGivenUpWhileAVersionIsUnconverted` | Sound. Each asserted a bug, and checks the new outcome as closely or more so. |
| The harnesses of `host` and `recovery` give leave to found | Sound. That keeps their old meaning, and other tests withhold it. |
| `TestNeitherAPausedNodeNorAUser…` | Stricter. The nodes must wait, and the later checks stand. |
| The messy stored clusters | Sound. One found copy has fewer readers, one amendment has its recording's seal, and proofs are awaited. The rest must equal the record. |
| A removed project is added with `--same`; `M2` with `SINI` in BT | Another promise each, and the refusals are tested. |
| Python's derotation has `edges = pad` | Sound. Its bound stands, and a test in Go runs all three kinds of edge. |
| `TestAnOldLogOnALateDiskNeverStandsInForTheLatest` | Sound. Only its wait changed. |
| `ExpectTwoCopies` | Stricter. A version that stays unavailable fails the case, where it had hung. |
| Two tests of a job's team, in `service` | Sound. Nodes have one core, and one test's refusals come only in the last stage, so that the work must reach every node. The checks stand. |
| `TestWildSamplesHideNoBurst` | Sound. Its longer run of samples follows a change in what counts as a dropout, and a case is added. |
| Expected failures that became checks; a search's stages; new signatures | As strict or stricter. |

| Script of | Verdict |
|---|---|
| Bugs 220 and 225 | Sound. They state no feeds, which is now rightly refused. Copies that differ only by `FD_POLN=LIN` were run, and both were `kept`. |
| Bug 192 | Sound. It was run, and stops at "nothing was lost", which means that the version read back right unaided. `TestTheOriginalHealsAnEarlierVersionWithFilesOfItsOwn` covers the ingest, and has since come to read the join. |
| A gap that a complex response leaves behind | Sound, but not run. It accepts a refusal of its first job, and the refusal comes at its second, as `TestGapsAreNotWeighedThroughAComplexResponse` checks. So its look at SQL's `power` is never reached. |

## Changes since 434cf011

A model checker that had written none of them read every hunk that alters a test, model or harness of 434cf011, **as far as a1571fe9**, and most later changes to new test files.
No stored record or fault case's seed was changed. Verdicts come from reading, unless a run is named.

| Tests | Verdict |
|---|---|
| `TestATallyOfStripesHoldsOnlySomeOfTheirGaps` | **Weaker, and its bug stands.** Its gaps now merge in pairs, so a limit of half allows all. It holds 131,073 with the look-ahead or without, and passes. With gaps that don't meet, as before, it holds 245,760 of 278,528. `addPage` settles at each child's start and ignores `ahead`. Heeding that gave 73,729 and 81,920. Do so, and allow three eighths. An earlier release's interleaved gaps are still all held, with no expected failure. **Applied** in 6e69e617, with that expected failure. Its gaps still meet in pairs. |
| `TestAnyQueueDrainsInOrderAndWithinMemory` | **Weaker.** It rightly lets a job pass on other nodes, but no longer checks that it leaves the disk for which the other waits. With `awaitedDisk` ignored, all of `admit`'s tests passed. Add three users' jobs on three nodes, needing 600, 600 and 300 of 1,000: only one may start. That passed, and failed without the rule. **Applied**, as `TestNoJobTakesTheDiskThatAnEarlierOneWaitsFor`. |
| `TestLostRowsHoldUpNoDrainThatNeedsANarrowerCode` | **Narrower** than when it was added: cd3e2203 dropped its cases with no append. They passed two runs. Put them back. **Applied.** Ten runs passed. |
| `filesLeftBy` | See row 5 above. **Applied.** |
| `TestGapsAreNotReportedAsInterference` | Another promise. Its ceiling rose from 3% to 4.06%, with the recorded cost of wider guards, and its range is narrower. A run gave 3.29%. |
| `expectBound` | Another promise. A possible source now hides an untraced result until it is published again. A likely one must bind even then, which is stricter. |
| `TestAnotherNodeFinishesGivingAccessRecords`; `binned.gift.f` in the messy clusters | Sound. They asserted that a copy's result follows the original. The original's results stay private, and readers are compared exactly. |
| A delayed gap's weights; a doubtful time scale; a foreign dump's owner | Sound. A refusal replaces a wrong answer, and is required. |
| A rounded header; an old result's `remake`; a second catalog; a full disk in a recovery | Sound. Each bug is narrowed, and the rest has an expected failure and a known issue. |
| Backups by an older command; nodes replaced before the first start; a negative margin; the room of links; a step in gain | Sound. Each asserted a bug or its effect, and checks the new outcome as closely. |
| `TestADrainNamesTheVersionThatLostRowsKeepFromBeingNarrowed` | Sound. Its old damage no longer holds up a drain, which has its own test. |
| `TestAnUpgradeKeepsNothingInMemoryForEachVersion` | As strict, over more migrations. It measures only Go's heap. |
| The simulation of `recovery`, and the models | As strict or stricter. The simulation stands in for the host's timing of its disk. |
| The other expected failures that became checks | As strict or stricter, with their conditions kept. |
| The rest | As strict: new signatures, shared helpers, a renamed guard and added cases. |

### Earlier changes that nobody had checked

| Change | Verdict |
|---|---|
| `make guards` tries a removal three times | **Weaker**: it reruns until it passes. A test that catches a removal half the time is accepted seven times in eight, and a chance failure has three tries to count as proof. Allow one try, and mend any test that then passes. **Applied:** it has one try again. |
| `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach` | Stricter. In ten runs it passed with its guard, and failed at the first try without it. |
| A package may take 20 minutes | As strict. That only ends a hang, and no test's own limit changed. |
| `internal/cluster/host` runs alone | As strict, with the same limits and ten minutes in all. It no longer meets the chance load of other packages, so row 7's lost leases are less likely to show. |
| The script of [bug 194](bugs/a-rebalance-counted-spares-twice.md) | The script is wrong: it compares bytes, and the manual of 7ae9a93a already promised "equally full". The author's figures are within 1% by fullness. It was not run again. |
| `TestARebalanceCountsOnceWhatASpareSharesWithItsStripes`, in its place | **Weaker** than the promise. It allows three pieces, or 18%, where the promise is two. Nor does it check the spread that is reported, which was the wrong answer. In 15 runs the nodes were one piece apart, and it rightly reported 6%. Allow two, and compare the report with the disks. **Applied**, to within 0.01. Ten runs passed. |

## Two figures that follow fixes

A model checker that wrote neither change read both, in "Record the cost of finding steps and trains, and list five open bugs". It ran nothing: the measurements are the author's.

| Test | Verdict |
|---|---|
| `TestASearchOnUnevenMachinesMakesItsFilterbankOnce` | As strict, about a recorded cost. 06d15bfa raised the wire bytes a sample from 3.99, 4.02 and 4.02 to 5.95, 6.07 and 6.07. Both limits rose by 2, so their margins fell from 0.38 and 0.78 to 0.33 and 0.73. The seeds and cases are the same, and still nothing may be redone. |
| `test_voltages_keep_what_was_blanked_as_gaps` | As strict. It still allows 0.001 either way. Its centre rose by 0.00293 for the four-block guards of 55b495d3, to 0.04795, and it obtains 0.04763. Two thirds of that rise follow from the rule. The third for the ends is an estimate. |

## Changes since 9d41ca60

A model checker that had written none of them read every hunk that alters a test, harness or guard of 9d41ca60, and the new tests, **as far as 93193ea5**. Two were **weaker**, one of which is mended, and one is a little looser.
No seed was changed, nor a time limit raised. Verdicts come from reading, unless a run is named.

| Tests | Verdict |
|---|---|
| `TestAnyQueueDrainsInOrderAndWithinMemory` | **Weaker** than its new promise. A small job may pass one that waits for a large job's disk, but the test excuses a wait for memory too. With `!lacksDisk` left out of `awaitedSoon`'s rule, all of `admit`'s tests passed. Add three users' jobs on one node, needing 60, 60 and 1 of its 100 in memory, and 100, 100 and 1 of 1,000 in disk: only one may start. That passed, and failed without the rule. **Applied**, as `TestNoSmallJobTakesTheMemoryThatAnEarlierOneWaitsFor`. |
| `TestTheMarginsCountOnceWhatLostAndFoundShares` | **Weaker** than the expected failure that it replaced, which allowed no excess after a clear status. It allows one for up to a minute, and since 261c14a7 then requires 300 ticks with none. In 6 runs of 6, bytes still counted twice for 4 to 7 ticks, and never in the 290 after. Close that window, or keep an expected failure for it. |
| `TestAZappedTimeDoesNotSpreadAZappedCarrier` | **Looser** by 6%. It rightly leaves dropped values out of its median, which lowers its figure from 9.2 to 8.7 against the same 15. Allow 14. Its case by frames is new. **Applied.** |
| `TestGapsAreNotReportedAsInterference`, `test_voltages_keep_what_was_blanked_as_gaps` | As strict. They follow narrower guards, and allow less to be lost. |
| A delayed gap's weights | Stricter. Right weights replace a refusal, which Python's tests still require of definition 3. |
| Two tests of an append's spare | Sound. They asserted its loss, and still require the old stripes to go. |
| `TestAJoinDoesNotComeBackOverAMemberWhoseFilesHaveGone`, `TestAStripeThatHasLostRowsForGoodHoldsUpNoRemoval` | Sound. Only their preparation changed. |
| `TestWhatARunningJobHasTakenCountsOnce` | As strict. Its boundary moved by the new slack, and is still checked to the byte. |
| The request to remake a fold | As strict. It sees the turn held at another call, and counts the calls. |
| `make test`, and the simulation's two halves | As strict. Together they run every scenario, with the same cases. |
| 007b6963's seats, `crowdOut`, late start and faults at pings | Stricter, with every old check kept. All but the late start were run, and passed. |
| d44d04be's full disk | Stricter. The recovery's case is the same, and a rejoin's is added. |
| The other expected failures that became checks; the rest | As strict or stricter: shared helpers, new signatures and added cases. No new test is empty. |

| Script of | Verdict |
|---|---|
| Bugs 130 and 134 | The refusal is sound. Their ephemerides have no `UNITS`, and a `TZRMJD` a year or more away, so the two scales part by hundreds of turns. Copies that differ only by `UNITS TDB` or `UNITS TCB` were all `kept`, and all still fail on 73ec1df. |
| [A zapped time beside a carrier](bugs/zapped-time-spread-a-zapped-carrier.md) | Neither is at fault. It passes as it is, with 6 against its 12, now that its job goes by frames again. By filter, one seed of six gives 12.7, at a weight of 0.054. Noise alone gives up to 10 there, and no value times its weight passes 6.6. |
| Bug 192 | Sound. `TestTheOriginalHealsAnEarlierVersionWithFilesOfItsOwn` requires the version and its join to be unreadable, and then to read right. Without the fix it failed 3 of 3, with the script's "exists". |

## Changes since 93193ea5

A model checker that had written none of them read every hunk that alters a test or the Makefile, as far as c3d95f44. One is **weaker**.

| Change | Verdict |
|---|---|
| `keepsAllWithout`: was the old assertion wrong? | Yes. A hand-over deletes only what the new homes have, and lost+found later links by name on every node. In a trial, both copies of an unknown append's top page were on the failed disks, and the rows that it shares were handed over before any link. It came back whole in 21 runs of 21, 11 of them after a purge. A move during the linking itself was not tried. The manual's "No file is deleted" holds of files, but not of each copy. |
| `keepsAllWithout`: is the new one as strict? | **Weaker**. `wasMoved` only counts copies, and third copies are made after its first count, so it excuses a deletion with no move. It does fail without its guards. With `collect-linked` left out on node 0 alone, the old test failed 10 runs of 10, and the new one 3. Also require that the disk is no longer a home of the file's group. That failed 10 of 10 there, passed 10 with a forced move, and passed 40 of the four tests as they are. **Applied**, as the checker wrote it. |
| `TestAZappedTimeDoesNotSpreadAZappedCarrier` | Stricter: 14 for 15, as was asked above. It was not run. |
| `make race` | As strict, with the same tests and limits. On 32 cores it has five processes of seven threads, for four of nine. It was not run. |

## Changes since f4416be1

A model checker that had written none of them compared every test function and fixture with the `memnet.Test` wrap and `t.Parallel` taken out, **as far as fa9a51fa**.
The move to virtual time changed no assertion, limit or seed, but it lost one unwritten limit. Verdicts come from reading, unless a run is named.

| Change | Verdict |
|---|---|
| Virtual time | **Weaker** in one way: `go test`'s timeout did not bound the product's waits. **Mended**, by a timeout of ten virtual minutes. |
| The jobs' nodes read an idle machine of four cores | Narrower. Run on both clocks, the converted tests cover 17,784 blocks on the virtual one and 17,831 on the real one. The 162 that only the real one reached are the kernel's sockets and counters, hedged calls to the catalog, errors that came by chance, and the handling of slow nodes, which a loaded machine brought about. |
| The queue | The same ten packages run under the race detector, and every part of the old Makefile runs. It passed over a package at the root and Python's tests in subfolders, of which there are none yet. **Mended**. It reported 26 other planted failures, among them exits, a kill, a hang, a race and a SIGTERM. Like `go test`, it passes a `TestMain` that runs nothing. |
| Tests at the lowest priority | The quick ones of storage, `base` and some other packages were run with pauses of 0.7 or 1.5 s. `TestASegmentInTwoDirectoriesHasTheFilesOfBoth` failed, since a mount waits only 200 ms for its index. That package has reserved cores, as has a test of the spool that orders its steps by sleeping. |
| Ten tests renamed for the queue, and one split in two | The same. |
| The catalog in memory | It has etcd's limit on operations, but no quota or compaction. The test of a full catalog stays on etcd. |
| Guards | None lost its test. `free-holding` and `free-parent` became one guard, as did `move-holding` and `mover-base`, since one function gives both conditions. Two proofs name a new backstop. |
| `TestACrashCostsAboutOneNodesShare` | The same limits, with its victims written down. Other victims break a limit, which is an expected failure. |
| `TestARuinedFileIsMendedFromAnOldDisk` | Stricter in that no read may do the mending. **Easier** in that it waits for the mending before it asks for a copy, which a clear status does not promise: the copy was refused, with no loss, in 2 runs of 72. |
| `TestAMovedPieceWhoseCopiesAreDamagedIsNotListedAsLost` | Sound. That piece is taken up, so a sealed one proves the guard. |
| Two tests that restart nodes before a discard | Sound. Only their preparation changed, to what a restore does. |
| Tests of older commands, and of founding a catalog by a mere call, with two of the model's searches | They went with their code. The refusals that replaced it are tested. |
| The ephemeris's tests | As strict, in the new written form. Some inputs were made complete, since an incomplete ephemeris is refused. |
| `TestResolveAnything`, `TestEveryStepKeepsItsInvariant` | Sound. The first allows for a reference outside the band. The second leaves one rare step to the test of pairs of troubles. |
| Expected failures that became checks; the rest | As strict or stricter: new names, signatures and cases. |

Then 37 faults were planted in the product, for 35 converted tests that prove no guard. They were chosen for their limits on time, their races and their stalls.
The tests caught 32, one of them by never ending. `TestRacingJobsStayWithinAQuota` caught its fault in 10 runs of 20, and in 6 of 10 in real time.

| Fault that passed | Why | Outcome |
|---|---|---|
| A read does not go round homes that stall | The test had no limit, and the read gives up on them after a minute. | It allows 30 s, and fails. |
| A slow caller makes the disks look stalled | In real time too. It slept for 1 s, and that write's timeout is 2.2 s. | It sleeps for twice the timeout, and fails. |
| Reports are gathered from one node at a time | In real time too. The silent node came last, and there was no limit. | It comes sooner, with a limit, and the test fails. |
| Each caller waits out the catalog's outage | In real time too. Only the error was compared. | The wait is bounded, and the test fails. |
| A close depends on neither its record, its holding nor the epoch | `TestABatchThatRacesACloseWithGapsIsKeptOrRefused` passed 20 runs, and 10 in real time. | Left, since each of those conditions is a guard with a staged race. |

Three locks were also removed, for the race detector. In eight runs each on virtual time, it found one race 8 times, one 3 times and one never. In real time it was 8, 4 and never.

## Changes since fa9a51fa

A model tester that had written none of them read the changes of fa9a51fa itself, and every later one to an existing test, **as far as 7fcfd381**. No fault test's limit, timing or seed was eased. Two are narrower. Verdicts come from reading.

| Change | Verdict |
|---|---|
| Ten virtual minutes in `memnet` | Stricter, and it bounds a test's cleanups too. The test of the clock sleeps for less, with the same assertion. |
| The four tests that got bounds or a longer sleep; the spool's, renamed | Stricter; the same. |
| The hosts' ports | The same. Only the choice of ports changed, and running out of them panics. |
| The tutorial's step in phase | As strict. The edge of a `DMX` range is folded, so a glitch makes the step, and the same refusal is required. |
| `TestAnIncompleteOrInconsistentEphemerisIsRefused` | Sound. A motion in the other frame is turned, and its phases are tested. Motions in both frames must still be refused. |
| tempo2's `phases` | As strict. It takes the last phase from the block that covers it. |
| The recipe of the messy cluster | **Narrower** for clusters that it makes from here on: their copy from lost+found has been `set`, and their recordings state their feeds. The stored ones are unchanged. |
| SQL's scans | **Narrower**. Sums are compared with single samples only for uneven 2-bit levels, since even ones follow the power. Those are checked against a scan that starts elsewhere, and in Python against a burst's fluence, to 12%. |
| The rest | New tests and cases. |

## Changes for 0.5.0

| Test | Why it changed | Change |
|---|---|---|
| `TestALongOpenIngestKeepsFewRecordsAndResumes` | It failed once in CI, with 13 batches in the catalog against a limit of 12, and then passed 60 of 60. A fold stops at a missing batch, and nothing bounded how far the test's batches overtook each other. That cause is from reading. | The last batch is sent after the others have ended, and the limit is 2. |
| The simulation's `expectOnlyForgotten` | `seal-restore-in-rebuild,1,3` failed once in CI, and in 1 of 60 reruns. Each time a node was cut off while the version took up its rows, which freed the holding that the backup had. That node then put the freed files in lost+found, as it should. The check allowed that only after a late start. | **Looser:** after any fault, it allows the files of a holding that the backup had and that has gone since. |

### Verdicts

A model tester read every change since 0e7cc11a to an existing test, checker or harness, **as far as f424887f**. It wrote none of them, but for the one case that is marked. Verdicts come from reading, unless a run is named.

| Change | Verdict |
|---|---|
| `TestALongOpenIngestKeepsFewRecordsAndResumes` | Stricter. The old limit also looked only after the last batch's fold, and depended on the order of arrival. Thirty-eight batches still race, and the checks of the resumption are the same. |
| `expectOnlyForgotten` | **Weaker, and by more than its cause needs.** The old check was wrong for a node that is cut off, which must keep what it can't account for. But the allowance follows any fault, on any node, and the sampled runs nearly always have one. So a leak of a freed holding's files into lost+found would now show only in the cases with no fault, which `make sim` runs. It would cost room, and no data. That scenario passed 24 of 24 with no fault. To be as strict, allow only the files on a node whose search ended after the holding was freed. |
| `TestWhatEachRequestCostsTheCatalog` | **Looser, for a feature** and not after a failure. A version's last use adds a key to each job and to each dropped version, and a commit after a read. That commit now counts as upkeep even if it comes before the reply, so the test would not see a read that waited for it. Nothing held repeated reads to one commit, so the tester added a case, which passed 24 of 24 and fails without the pause. |
| The stored clusters' recipe | As strict, and wider by extracts, an expiry and taps. Earlier releases' clusters are unchanged. After a restore with loss, every expiry must have been called off, as the manual says. A new record leaves out only the seals that its own recovery made, and the test already let any unsealed version be sealed. |
| `test_noise_folds_flat_through_a_response_with_echoes` | Stricter. It was an expected failure, and must now pass. |
| The tests of moved gaps and of chains | As strict. They measure delays as a driver does, and only where it would. Their assertions are the same. |
| Who may call what, in `private_test.go` | Stricter: four more calls. For `extract` and `profile()` it checks only who is denied, and `cut_out_test.go` has an extract that is allowed. |
| The killed ingest's proxy, the catalog's test servers, the spools' directories, `MaxKeep` | The same. Code was moved, or takes an option. |
| The rest | New tests, cases and columns. |

A narrower allowance in `expectOnlyForgotten`, for only the files on a node that a fault had held up, failed 1 run of 300: a stall of one node's disk, and a file that was listed on others. Nine of those runs had the take-up. So the wider one stays, and the check is looser than it was.

`TestWorkersJoinOnceBeforeAJobIsEnteredAndForgetOneThatIsNot` failed once in CI, and in 8 of 388 reruns. Its repeated request could reach the admitter before the news of the first job's end, and then rightly waited, with no early joins. The test now lets a virtual second pass first. Its assertions are the same. No independent tester read this change.

## The rebuilt spool

| Test | Change |
|---|---|
| `TestASpoolAfterAPowerCut` | Stricter. It asserted that damage is refused and then stored as zeros. It now asserts the gap's place and every sample beside it, with and without checksums. |
| `TestASpoolWithoutItsMiddle`: the power cut, and the fault of format | Stricter. They asserted that no command stores the scan. They now assert what is stored, and that the rest can be. |
| `TestAPipeThatIsRunAgain/is_stored_whole_though_killed_again` | Stricter. The shorter spool must now be gone, where it had to be named. |
| `awaitSpooled` and `spool` | They look only in `pipe-*`, since bytes that are left out now lie beside those. `wantSpools` still counts every entry. |
| The tests of `intake`, and `TestASpoolIsTrimmedOnlyAsFarAsNoBatchIsMissing` | Rewritten for the new calls, with the same cases and more. An adopted spool is no longer trimmed, so the latter uses a live one. |

## With the fixes of late requests

| Test | Change |
|---|---|
| `TestWhatEachRequestCostsTheCatalog` | **As strict again.** The commit of a last use is held up until the reply, so a read that waited for it would be counted. A close by hand now costs 10 reads and not 7: its revision, the look for later batches, and the look for a restore. |
| Five tests in `lost_open_test.go` | They staged a second try at a batch by resuming or closing after a restore, which now takes the first try back. They now do what a resume or a close does before the nodes have sorted their files. Their assertions are the same. |
| `TestTheTriesAtAnIngestComeBackUnmixedAndInOrder` | Likewise: it sends its second try as batches, without resuming. Its assertions are the same. |
| `TestPastFailures`, the case of `maintain-in-rebuild` | As strict. Its step has a new name, since that read has one more key. A model that had not written the change ran it 12 times, and it met its fault and passed each time. |
| `expectOnlyForgotten` | **Still looser.** A [stricter rule](not-taken/strict-check-of-lost-and-found.patch) allowed a file only if an unsorted disk had set it aside after the catalog had deleted its holding. That failed once in about 400 runs of the restores, in `seal-restore-in-rebuild,1,3`, and not again with a trace switched on. The likely cause, from reading: a sorter also keeps the unlisted files of a holding that lacks a page, and a holding outlasts its release by some ticks. The next try should allow those, and needs 1,000 runs. |

## Changes since 14654981

A model that had written none of them read every change to an existing test, harness or guard, and to the manual, **as far as c2678d5d**. Three were still **looser** then, and their authors have since mended them. Verdicts come from reading, unless a run is named.

| Change | Verdict |
|---|---|
| `killedAt`, in `TestASpool` | **Looser.** It waits for the spool's record before it kills, so it no longer shows that the record is saved before a batch or a close is sent. **Mended** since: the wait is gone. |
| `TestARacksRebuildLeavesRoomToWorkUntilItsNodesAreDrained` | It asserted the stall, so its smaller disks are sound. But it is **looser** after the drains, where one row's gain passes. A run left 1 row of 4 with one copy, so require that. |
| The guard `salvage-whole-sum` | **Looser.** It is proved only together with `read-shuns-wrong`, though it does more than save work. No other guard lost its test. |
| `wantSpools`, `wantNote`, the spool's full disk | They passed over stray files and false notes, and filled only the checksums' file. **Mended**. |
| `TestAnyQueueDrainsInOrderAndWithinMemory` | It took the product's word for why a job waits, and the cluster's longest job for its wait. **Mended**. It allows the manual's new exception for brief jobs, and a new test shows that those starve none. |
| Two tests of jobs that wait for disk | Sound. Both fail as they were, since their waiters could never fit, and such a job now holds back nobody. |
| `TestARebuildEndsThoughTwoUnfinishedCopiesHaveFilledTheDisks` | Sound. It fails without its new labels, with 7 rows, but an offer does label each file as it arrives. |
| Damaged spools, a fault in mid-scan, a remake's expiry, a far reference, a mask of single bins, two `DMX` steps, blanked 2-bit copies, `TZRMJD` alone | Sound. They asserted the bugs, or used inputs that are now refused. The smaller `DMX` steps still exceed their test's tolerance. |
| Second tries at a batch after a restore | Sound. Only their staging changed. |
| `TestWhatEachRequestCostsTheCatalog` | A close by hand may make 10 reads for 7, which is a fix's recorded cost. It is stricter about a last use. |
| `wasOutOfReach`, in the later commit "Share the rule for a batch that is asked for while two nodes are out" | Sound. The old check forbade what the manual already promised, and the failed record has just those two batches, both on record, with two nodes down. A forgotten batch still fails. The simulation's allowance is the same. On real processes it lasts for the whole fault and 10 s, which is longer than the nodes are down. |
| Disks seem boundless on virtual time | Narrower only in that a test no longer meets the machine's own free room. |
| Expected failures that became checks; the queue; the rest | As strict or stricter: new names, signatures and cases. |

These promises are weaker than they were, so their bugs are not wholly fixed:

| Promise | Now |
|---|---|
| A proven recording survives any one rack | Only if *m* nodes lie outside the largest. A seal can take that from a recording which had it. No test is expected to fail for it. |
| Every finished recording is sealed | Short ones wait once their excess is a sixteenth of the free space. `docs/promises.md` does not say so. |
| Checkpoints take at most the input and three times the result | The manual admits an excess that was already there. It is a known issue. |
| Only small jobs pass one that is due, and only for disk | Brief ones do too, and also for memory. |
| A fold follows tempo2's phase | Not where a scan runs out of every `DMX` range. |
| A backup of the catalog has five minutes | Less in a flood of large commits. |

## A batch that is asked for again, on real processes

`TestPromisesHoldThroughEveryFault` failed once: an ingest was resumed 1.6 s into the fault `both-copies`, and sent two batches again that the cluster had on record but could not read.
[The manual](../docs/promises.md) promises just that. The simulation allowed for it, and the check of real processes did not. Both now share one rule, `wasOutOfReach`: the batch
must be on record, and two nodes must have been out during the attempt or within 10 s before it. For real processes that is any fault which killed several nodes at once.
