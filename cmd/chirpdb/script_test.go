package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// TestScripts runs the real binary as a user would. Scripts share the cluster in
// $CHIRPDB_CLUSTER, and so keep to their own names. One that needs a cluster to
// itself makes it in $WORK/c.
func TestScripts(t *testing.T) {
	shared := clustertest.Start(t, 3, 2)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(clustertest.Binary(t))+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("CHIRPDB_CLUSTER", shared.Dir)
			env.Setenv("XDG_STATE_HOME", filepath.Join(env.WorkDir, ".state"))
			env.Setenv("XDG_CACHE_HOME", filepath.Join(env.WorkDir, ".cache"))
			env.Defer(func() {
				if own, err := config.Open(filepath.Join(env.WorkDir, "c")); err == nil && own.Local != nil {
					_ = own.Stop(context.Background(), own.Nodes...)
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"field": field, "keep": keep, "eventually": eventually, "crash": crash, "ports": ports(t),
		},
	})
}

// lookUp finds a path such as nodes.0.pid in the JSON last printed. The step len
// gives the length of a list.
func lookUp(ts *testscript.TestScript, path string) string {
	var v any
	decoder := json.NewDecoder(strings.NewReader(ts.ReadFile("stdout")))
	decoder.UseNumber()
	ts.Check(decoder.Decode(&v))
	for step := range strings.SplitSeq(path, ".") {
		object, _ := v.(map[string]any)
		list, _ := v.([]any)
		if step == "len" {
			v = len(list)
		} else if i, err := strconv.Atoi(step); err == nil && i < len(list) {
			v = list[i]
		} else if v = object[step]; v == nil {
			ts.Fatalf("the output has no %s", path)
		}
	}
	return fmt.Sprint(v)
}

// field takes arguments such as samples=100, rel_l2<2e-6, tasks>1, or just a
// path that must be there.
func field(ts *testscript.TestScript, _ bool, args []string) {
	for _, arg := range args {
		parts := regexp.MustCompile(`^([^=<>]+)([=<>]?)(.*)$`).FindStringSubmatch(arg)
		got, relation, want := lookUp(ts, parts[1]), parts[2], parts[3]
		a, _ := strconv.ParseFloat(got, 64)
		b, _ := strconv.ParseFloat(want, 64)
		if !map[string]bool{"": true, "=": got == want, "<": a < b, ">": a > b}[relation] {
			ts.Fatalf("%s is %s, want %s", parts[1], got, arg)
		}
	}
}

// keep VARIABLE PATH sets a variable to a field.
func keep(ts *testscript.TestScript, _ bool, args []string) { ts.Setenv(args[0], lookUp(ts, args[1])) }

// eventually PATTERN COMMAND... runs a command until its output matches.
func eventually(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	for began := time.Now(); ts.Exec(args[1], args[2:]...) != nil || !pattern.MatchString(ts.ReadFile("stdout")); {
		if time.Since(began) > 2*time.Minute {
			ts.Fatalf("the output never matched %s", pattern)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// crash NODE... kills nodes of the cluster in $WORK/c.
func crash(ts *testscript.TestScript, _ bool, args []string) {
	own, err := config.Open(ts.MkAbs("c"))
	ts.Check(err)
	for _, arg := range args {
		node, err := strconv.Atoi(arg)
		ts.Check(err)
		pid, err := own.PID(node)
		if ts.Check(err); pid == 0 {
			ts.Fatalf("node %d is not running", node)
		}
		ts.Check(syscall.Kill(-pid, syscall.SIGKILL)) // with its catalog member
		ts.Check(own.Stop(context.Background(), own.Nodes[node]))
	}
}

// ports VARIABLE... sets each variable to an address for a node, and $PORT to the first of their ports. No other test takes them,
// even while the node is stopped. That can't be said of those that `cluster start` chooses, so only one script lets it.
func ports(t *testing.T) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, _ bool, args []string) {
		first := clustertest.ReservePorts(t, len(args)*config.PortsPerNode)
		ts.Setenv("PORT", strconv.Itoa(first))
		for i, variable := range args {
			ts.Setenv(variable, fmt.Sprint("127.0.0.1:", first+i*config.PortsPerNode))
		}
	}
}
