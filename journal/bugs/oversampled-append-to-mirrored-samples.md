# Channels oversampled by 2 could be appended to filtered real samples

- **Found by.** A model tester, as a lead.
- **How it showed.** A tone at 1400.25 MHz in an array with `OS_FACTOR 2/1` was at 1399.75 MHz once it had been appended.
- **Cause.** The two have the same band, rate and coding, and only that key says where frequency 0 is. An append takes the signal's header, and the key was not compared.
- **Fix.** A node refuses an append whose `OS_FACTOR` changes `Meta.Mirrored`. Python sends the key with fetched samples.
- **The reverse** was [fixed later](139-guessed-descriptions.md).
- **Cost.** None.
- **Tests.** `test_oversampled_channels_do_not_follow_filtered_real_samples`, and `test_filtered_real_samples_do_not_follow_oversampled_channels`.
