# A node of a stripe is now and then called safe to stop in the simulation

**Open, and not traced.** No test shows it every time.

- **Found by.** The simulation: once in `seal-maintain,1,0,crash,catalog:LeaseGrant,1`, which has since passed 90 reruns, and once in `seal-maintain,65538,4`, among about 60 cases of that scenario.
- **How it showed.** In the second, nodes 0 and 5 were wiped, and node 7 was cut off. Node 0 served again at 3.7 s, and was given its file. Node 1 stopped at 5.63 s, during the check's first question.
  Node 4 was put under maintenance at 6.17 s, when the stripe had four files on running nodes.
- **Guesses.** The checker looks only before and after a call. The stripe may have lacked node 0's file before, and node 1's after, and been safe when the check was made.
  But by reading, node 0's audit could not have ended by then, so the check should have refused all the same. Reading found no way through it.
- **Next.** Log the doubts with which `Keeper.Spare` agrees, and repeat that case.
