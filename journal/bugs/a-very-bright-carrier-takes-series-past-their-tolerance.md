# A very bright carrier takes series past their tolerance

- **Found by.** A model's random jobs against the reference, while it mended the guards of stop bands.
- **How it showed.** Series beside a zapped carrier in float samples failed `verify`. The error was 0.0032 to 0.0060 at 3,000 times the noise's amplitude, 0.007 at 10,000 and 0.02 at 100,000, against a tolerance of 0.005.
- **Cause, inferred.** The filter's transforms are in float32, and their rounding goes by the carrier, which is then taken out.
- **Not fixed, and not tried.** It would take a filter in float64. Samples of 8 bits can't hold such a carrier.
- **Test.** `test_series_are_within_their_tolerance_beside_a_carrier_that_is_left_out`, whose brighter case is the expected failure.
