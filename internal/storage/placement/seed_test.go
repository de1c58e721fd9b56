package placement

import "flag"

// Property tests repeat from run to run, unless given -rapid.seed=0.
func init() { _ = flag.Set("rapid.seed", "1") }
