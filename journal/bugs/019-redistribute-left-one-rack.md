# `redistribute` left both copies in one rack

Found by a model tester that had written none of the code.

**How it showed.** On six nodes in three racks, `redistribute --on-segments 0,1` left 8 of 48 rows with both copies in one rack. Nothing reported or mended it.

**Cause.** A move kept a scattered mirror wherever it was on another node than the new first copy, without asking about racks.

**Fix.** It keeps the mirror only if the two are apart. Repair also moves the second home of any group whose homes share a rack, when another rack can take it. That mends what was left so, and rows stored before racks were named, at a node's next start or hourly comparison.

**Cost.** Naming racks on a cluster that has data moves the second copies that share one, in the background.

**Test.** `TestRedistributeKeepsNoMirrorInTheRackOfItsFirstCopy` and `TestRepairPartsCopiesThatShareARack`, in `storage/store`.
