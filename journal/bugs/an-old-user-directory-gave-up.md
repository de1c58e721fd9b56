# Python gave up on a directory of mostly retired nodes

- **Found by.** A model tester who wrote none of the code (bug 265).
- **How it showed.** With nine of ten retired, four calls in ten failed.
- **Cause.** It tried six nodes.
- **Fix.** Before it gives up it asks all the others at once, and turns to one that answers.
- **Cost.** With no node up, one more wait for each 256 nodes.
- **Test.** `test_a_directory_works_while_any_node_in_it_does`.
