// Command guards shows that each safety guard has a test which fails without it. CONTRIBUTING.md says how both are marked.
//
// It runs each marked test as it is, which must pass, and then without each guard that it proves, which must fail.
// The guards are removed in an overlay, so no source file changes, and no other build can do without one.
// Its argument, if any, is a regular expression for the names of the guards to try.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

var verbose = flag.Bool("v", false, "show how each test fails")

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(flag.Arg(0)); err != nil {
		log.Fatal(err)
	}
}

func run(pattern string) error {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	m, err := readMarks("internal")
	if err != nil {
		return err
	}
	proofs := slices.DeleteFunc(slices.Clone(m.proofs), func(p proof) bool { return !slices.ContainsFunc(p.guards, wanted.MatchString) })
	if len(proofs) == 0 {
		return fmt.Errorf("no test proves a guard that matches %q", pattern)
	}
	dir, err := os.MkdirTemp("", "guards")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	tests, err := build(dir, m.guards, proofs)
	if err != nil {
		return err
	}
	if err = tests.tryAll(proofs); pattern != "" {
		return err
	}
	return errors.Join(err, m.check())
}

// programs has the test program of each package's folder.
type programs map[string]string

func build(dir string, guards []guard, proofs []proof) (programs, error) {
	overlay, err := writeOverlay(dir, guards)
	if err != nil {
		return nil, err
	}
	tests := programs{}
	var group errgroup.Group
	for _, p := range proofs {
		folder := filepath.Dir(p.at.Filename)
		if tests[folder] != "" {
			continue
		}
		program := filepath.Join(dir, strings.ReplaceAll(folder, "/", "-")+".test")
		tests[folder] = program
		group.Go(func() error {
			if output, err := exec.Command("go", "test", "-vet=off", "-c", "-overlay", overlay, "-o", program, "./"+folder).CombinedOutput(); err != nil {
				return fmt.Errorf("building the tests of %s: %w\n%s", folder, err, output)
			}
			return nil
		})
	}
	return tests, group.Wait()
}

// tryAll returns an error for each proof that does not hold.
func (tests programs) tryAll(proofs []proof) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	faults, controls := make([]error, len(proofs)), map[string]func() (string, error){}
	for i, p := range proofs {
		key := p.at.Filename + " " + p.test
		if controls[key] == nil {
			controls[key] = sync.OnceValues(func() (string, error) { return tests.run(p, nil) })
		}
		control := controls[key]
		group.Go(func() error {
			if output, err := control(); err != nil {
				faults[i] = fmt.Errorf("%s: %s fails with every guard in place:\n%s", p.at, p.test, output)
			} else {
				faults[i] = tests.try(p)
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in faults
	return errors.Join(faults...)
}

// try returns an error unless a test itself reports a failure without its guards. A timeout or a kill shows nothing.
func (tests programs) try(p proof) error {
	names := strings.Join(p.guards, " and ")
	output, err := tests.run(p, p.guards)
	if err == nil {
		return fmt.Errorf("%s: %s passes without %s", p.at, p.test, names)
	} else if !strings.Contains(output, "--- FAIL: "+p.test+" ") {
		return fmt.Errorf("%s: %s gave no verdict without %s: %w\n%.2000s", p.at, p.test, names, err, output)
	}
	if !*verbose {
		output = ""
	}
	fmt.Printf("ok  %-45s %s\n%s", names, p.test, output)
	return nil
}

func (tests programs) run(p proof, removed []string) (string, error) {
	folder := filepath.Dir(p.at.Filename)
	// A test that waits in vain computes for every tick of its virtual minute, so one failed subtest is enough. The timeout only ends a hang.
	cmd := exec.Command(tests[folder], "-test.run", "^"+p.test+"$", "-test.failfast", "-test.timeout", "10m")
	cmd.Dir, cmd.Env = folder, append(os.Environ(), removedVariable+"="+strings.Join(removed, " "))
	output, err := cmd.CombinedOutput()
	return string(output), err
}
