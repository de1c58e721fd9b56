# Remakes that cascade

A search on 75 machines sent 126 GB where it had sent 35-43, and redid 7,610 tasks of 7,254.

The ledger prices a remake as one task. That holds for a split, which reads rows. But a search's levels need marks, power and sums, which have been freed and so were all made again. Now no task of a stage that drains another is remade. The cost is that a late node must send such tiles itself.

Thirteen simulated searches on 75 uneven machines took 9.3-22.9 s, sent 3.7-7.9 bytes a sample, and redid up to 51% of their arithmetic. Now they take 8.9-12.1 s, send 3.7-4.2, and redo nothing. The three that had redone nothing are 2-6% slower. Duplicates were the first guess, and needed no change.

This leaves most of that search's 45 s. It rejected 131,193 candidates where it had rejected 14, and its search stage ran long after the others.
