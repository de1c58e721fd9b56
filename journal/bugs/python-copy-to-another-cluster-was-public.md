# Python's copy of a private signal was public in another cluster

- **Found by.** A model tester who wrote none of the code (bug 283).
- **How it showed.** `away.ingest("copy", home["raw"])` stored a public copy.
- **Cause.** The client sent only the source's name, and a node took a name that it could not find for public.
- **Fix.** A source that the cluster has never had counts as private, and a deleted one is judged by the records of its name. The client sends names only to their own cluster, since another may have a public namesake. It asks a foreign source's own cluster, and sends `private_origin` unless that says public.
- **A wrong guess.** At first every source that was not found counted as private. One array from a dropped public signal was then its owner's first private one, and made all her later arrays private, and every administrator's.
- **Tried or left.** An earlier package can still be misled by a public namesake with the same number. An array that was computed, and is `like` nothing, says nothing to another cluster.
- **Test.** `TestAnArrayOfUnknownOriginIsNeverTakenForPublic`, `test_a_copy_in_another_cluster_is_private_if_its_original_is`.
