// Command model runs the real planner, admitter, programs, driver's core and workers' gates on simulated processors, disks and links.
// It sets each job's time against its prediction, and against a bound that knows nothing of the scheduler.
//
//	go run ./bench/model -suite alone -cases 360 -seed 1 -worst 5
//
// The suites are in cases.go. journal/simulated-grid.md says what the model lacks, and how well it matches real runs.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

func main() {
	suite := flag.String("suite", "alone", "alone, crashed, cached, crowded, burst, full, forced, transposes, sealed or measured")
	count := flag.Int("cases", 360, "how many cases to draw")
	seed := flag.Uint64("seed", 1, "fixes the cases")
	only := flag.String("only", "", "run only the cases whose names match this `pattern`")
	worst := flag.Uint("worst", 0, "list so many of the worst jobs by each measure")
	rough := flag.Bool("rough", false, "make the machines as uneven as rented ones")
	asJSON := flag.Bool("json", false, "print every job's result instead")
	timelines := flag.Bool("timelines", false, "with every attempt")
	flag.Parse()
	log.SetFlags(0)

	pattern, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	if suites[*suite] == nil {
		log.Fatalf("there is no suite %q: choose from %v", *suite, slices.Sorted(maps.Keys(suites)))
	}
	results, err := runSuite(*suite, *seed, *count, *timelines, func(c *Case) bool {
		c.Rough = *rough
		return pattern.MatchString(c.Name)
	})
	if err == nil && *asJSON {
		err = json.NewEncoder(os.Stdout).Encode(results)
	} else if err == nil {
		err = report(os.Stdout, results, int(*worst))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// runSuite simulates the wanted ones among a suite's first cases, on all cores. wanted may alter them.
func runSuite(suite string, seed uint64, count int, timelines bool, wanted func(*Case) bool) ([]Result, error) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	results := make([][]Result, max(0, count))
	for i := range count {
		if c := suites[suite](seed, i); wanted(&c) {
			group.Go(func() (err error) {
				results[i], err = simulate(c)
				for k := 0; k < len(results[i]) && !timelines; k++ {
					results[i][k].Timeline = nil
				}
				return err
			})
		}
	}
	err := group.Wait()
	return slices.Concat(results...), err
}
