# A complex response left its gaps behind

- **Found** by a model tester who wrote none of the code.
- **How it showed.** Voltages that were delayed by 1 ms kept their gap in place, so a later filterbank had 1 ms of zeros at weight 1.
- **Cause.** The refusal covered only one job that both filters and detects.
- **First fix.** Such voltages had `GAPS_MOVED` in their header, and their weights were refused. Testers found that `verify` and `remake` took the key for another description, and that a cut-out or an append escaped it. It became a special case in five places, and refused voltages that the last release read.
- **Fix.** The job's driver measures the response's delays once (`weight/delays.go`), and saves them in the job's record, so that every task moves gaps alike. Each gap moves and grows by them, round the ends too. The key is gone.
- **How they are measured.** Hann windows of up to 2^20 bins are transformed, and their powers give an impulse's energy by delay. Every bin is read, so no narrow passband is missed.
- **Paths not taken.** Group delays from neighbouring bins miss an echo: a tenth of the amplitude at delay D shows as D/10. A swept gap that only grew would hold power at no weight, which no later job can clear, so it becomes a plain one.
- **Earlier results.** Their records show that a filter made them, and by which definition. Their weights are refused unless the response is real. Growing their gaps as they are read would have each node read the response, and would fail the `verify` of all that was made from them. What was made from them must be made again.
- **Cost.** One node reads the response before the job starts, if it is complex and the input has gaps or parts to leave out. A delay of half a sample widens a gap by 20 on each side. With a DM, a delay of over a tenth of the sweep's root costs each gap a whole sweep.
- **Wrong guess.** That 1% of the sweep was slight. A fine channel's own sweep is far shorter, as [`--rm` showed](rm-halved-power-beside-gaps.md).
- **Tests.** `TestAResponsesDelaysAreMeasured`, `TestAGapThatAResponseDelaysGivesNoWrongWeights`, `TestAPlainDelayMovesAGapAndLosesNothing` and `test_moved_gaps.py`.
- **What a tester found in this fix.** A delay moved padded ends too, so such a detection is now refused once the delays are known. And an earlier result's own results escaped, so the check follows their inputs. An export or a Python copy of an earlier result still lists the old gaps: to refuse those would lock its samples in.
- **Copies of an earlier result.** To give them the right gaps, each client would have to read the response, which may be gone. So the gaps are refused and the samples are not. Python's copy and the list of gaps fail with the cause, and an exported `.npy` has the samples, a note, and a mark for which `ingest` refuses it. `verify` still reads the gaps as stored. A copy that was made before can't be told from a recording.
