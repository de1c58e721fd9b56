// Command model runs the real planner, admitter, programs, driver's core and workers' gates on simulated processors, disks and links.
// It sets each job's time against its prediction, and against a bound that knows nothing of the scheduler.
//
//	go run ./bench/model -suite alone -cases 360 -seed 1 -worst 5
//	go run ./bench/model -suite crowd -worst 5
//
// The suites are in cases.go. journal/simulated-grid.md and journal/crowd-in-the-model.md say what the model lacks, and how well it matches real runs.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"log"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sync/errgroup"
)

func main() {
	suite := flag.String("suite", "alone", "alone, crashed, cached, crowded, crowd, heavy, large, burst, full, forced, transposes, sealed or measured")
	count := flag.Int("cases", 0, "how many cases to draw (default 360, or 3 of crowd, heavy, large and burst)")
	seed := flag.Uint64("seed", 1, "fixes the cases")
	only := flag.String("only", "", "run only the cases whose names match this `pattern`")
	worst := flag.Uint("worst", 0, "list so many of the worst jobs by each measure")
	rough := flag.Bool("rough", false, "make the machines as uneven as rented ones")
	vary := trafficFlags()
	asJSON := flag.Bool("json", false, "print every job's result instead")
	timelines := flag.Bool("timelines", false, "with every attempt")
	flag.Parse()
	log.SetFlags(0)
	debug.SetGCPercent(400) // a case keeps little, and makes much garbage

	pattern, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	if suites[*suite] == nil {
		log.Fatalf("there is no suite %q: choose from %v", *suite, slices.Sorted(maps.Keys(suites)))
	}
	if *count == 0 {
		if *count = 360; suites[*suite](*seed, 0).Traffic != nil {
			*count = 3
		}
	}
	results, err := runSuite(*suite, *seed, *count, *timelines, func(c *Case) bool {
		if c.Rough = c.Rough || *rough; c.Traffic != nil {
			vary(c)
		}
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

// trafficFlags declares those that vary the suites crowd, heavy, large and burst, and returns the function that applies them.
func trafficFlags() (vary func(*Case)) {
	rate := flag.Float64("rate", 0, "jobs a second, in place of the suite's")
	span := flag.Float64("for", 0, "the seconds for which they arrive, in place of the suite's")
	burst := flag.Float64("burst", 0, "the seconds between bursts, in place of the suite's")
	recordings := flag.Int("recordings", 0, "of a crowd, in place of the suite's")
	log2 := flag.Int("log2", 0, "the size of its largest recording as a power of two, from 26 to 30, in place of the suite's")
	folds := flag.Float64("folds", 0, "the share of its jobs that are folds")
	hogs := flag.Bool("hogs", true, "hog a tenth of its nodes")
	return func(c *Case) {
		if min(*rate, *span, *burst, *folds, float64(*recordings)) < 0 || *folds > 1 || *log2 != 0 && (*log2 < 26 || *log2 > 30) {
			log.Fatal("-rate, -for, -burst and -recordings must be positive, -folds from 0 to 1, and -log2 from 26 to 30")
		}
		t := c.Traffic
		t.Rate, t.Span, t.Burst = cmp.Or(*rate, t.Rate), cmp.Or(*span, t.Span), cmp.Or(*burst, t.Burst)
		t.Recordings, t.Log2, t.Folds = cmp.Or(*recordings, t.Recordings), cmp.Or(*log2, t.Log2), *folds
		if !*hogs {
			c.Load = "none"
		}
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
