// Command queue runs every test, and any other checks that are named, from one queue with the longest first.
// Run it from the project's root, as `make test` does:
//
//	queue [-run REGEXP] [-record] [CHECK...]
//
// The checks are "tests", "race" and the Makefile's targets in chores. Tests are dealt to processes, a few to each.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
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

func run(ctx context.Context, checks []string) (err error) {
	began := time.Now()
	s := &suite{ctx: ctx, queue: newQueue(runtime.GOMAXPROCS(0)), tally: newTally(os.Stdout)}
	if s.wanted, err = regexp.Compile(*only); err != nil {
		return err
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
