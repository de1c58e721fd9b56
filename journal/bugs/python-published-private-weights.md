# Python stored a private signal's weights as public

- **Found by.** A model tester of [the rule for untraced arrays](untraced-copies-were-public.md), as a lead.
- **How it showed.** `db.ingest("w", secret.weights[...])` was public, though others are denied those weights.
- **Cause.** Only samples counted as read.
- **Fix.** Weights count too.
- **Cost.** An ingest that copies a private filterbank's or profile's gaps fetches its weights, and so counts as a read.
- **Tests.** The cases `weights` and `lazy_weights` of `test_what_is_made_of_private_samples_is_private`. `test_an_array_is_public_until_the_program_reads_private_samples` had
  the weights among what does not count, against access.md, and has the gaps there in their place. That change has had [an independent check](../changed-tests.md).
