// Command queue runs every test, and any other checks that are named, from one queue with the longest first.
// Run it from the project's root, as `make test` does:
//
//	queue [-run REGEXP] [-since COMMIT] [-times N] [-record] [CHECK...]
//
// The checks are "tests", "race" and the Makefile's targets in chores. Tests are dealt to processes, a few to each.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

var (
	only   = flag.String("run", "", "run only the tests whose `PACKAGE NAME` matches this")
	since  = flag.String("since", "", "run only the tests that are new or changed since this `commit`")
	times  = flag.Int("times", 1, "run each test so many times, every other one on a drawn seed")
	record = flag.Bool("record", false, "rewrite "+secondsFile+" with this run's times")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, flag.Args())
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// seeds returns the value of seedVariable for each round. Every other one is the caller's, which by default is CI's too.
func seeds(rounds int) (all []string) {
	for round := range rounds {
		if round%2 == 0 {
			all = append(all, os.Getenv(seedVariable))
		} else {
			all = append(all, fmt.Sprint(rand.N(1_000_000)))
		}
	}
	return all
}

func run(ctx context.Context, checks []string) (err error) {
	began := time.Now()
	s := &suite{ctx: ctx, queue: newQueue(runtime.GOMAXPROCS(0)), tally: newTally(os.Stdout), seeds: seeds(*times)}
	if s.wanted, err = regexp.Compile(*only); err != nil {
		return err
	}
	if *since != "" {
		if s.changed, err = changedSince(ctx, *since); err != nil {
			return err
		} else if len(s.changed) == 0 {
			log.Printf("No test has changed since %s.", *since)
			return nil
		}
	}
	for _, name := range checks {
		i := slices.IndexFunc(chores, func(c chore) bool { return c.target == name })
		switch {
		case name == "tests":
			s.addTests(plain)
			s.addPython()
		case name == "race":
			s.addTests(raced)
		case i >= 0:
			s.addChore(chores[i])
		default:
			return fmt.Errorf("there is no check %q", name)
		}
	}
	s.queue.run()
	if *record {
		if err := writeSeconds(s.tally.seconds); err != nil {
			return err
		}
	}
	return s.tally.sumUp(time.Since(began))
}
