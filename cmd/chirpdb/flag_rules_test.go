package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
)

// parsed has what flags of every kind were given.
type parsed struct {
	job    client.JobRequest
	names  []string
	nodes  []int
	cores  int
	header map[string]string
}

func parseFlags(args ...string) (p parsed, _ error) {
	cmd := &cobra.Command{}
	for _, o := range p.job.Options() {
		addOption(cmd.Flags(), o)
	}
	cmd.Flags().StringSliceVar(&p.names, "names", []string{"default"}, "")
	cmd.Flags().IntSliceVar(&p.nodes, "nodes", nil, "")
	cmd.Flags().Var(headerFlag(&p.header), "header", "")
	cmd.Flags().Var(new(nonEmpty), "source", "")
	cmd.Flags().String("user", "", "")
	cmd.Flags().IntVar(&p.cores, "cores", 0, "")
	applyFlagRules(cmd)
	err := cmd.ParseFlags(args)
	return p, err
}

func TestEveryKindOfListIsReadAlike(t *testing.T) {
	for _, gap := range []string{",", ", ", "\n", "\r\n", " ,\n "} {
		p, err := parseFlags("--names", "a"+gap+"b", "--names", "c", "--nodes", "1"+gap+"010", "--dm", "1.5"+gap+"2", "--dm", "3",
			"--header", "A=x y"+gap+"b = 2", "--header", "C=1,2", "--zap-band", "1:2"+gap+"3:4", "--zap-band", "5:6")
		const want = "[a b c] [1 10] [1.5 2 3] map[A:x y B:2 C:1,2] 1:2,3:4,5:6 <nil>\n"
		if got := fmt.Sprintln(p.names, p.nodes, p.job.DMs, p.header, p.job.ZapBand, err); got != want {
			t.Errorf("with %q between items: %swant %s", gap, got, want)
		}
	}
	if p, err := parseFlags("--names", ""); err != nil || p.names == nil || len(p.names) > 0 {
		t.Errorf("an empty list of names gave %#v and %v", p.names, err)
	}
}

func TestNoValueOfAFlagIsDropped(t *testing.T) {
	for args, cause := range map[string]string{
		"--site a --site b": "one value", "--bins 8 --bins 16": "one value", "--sk --sk=false": "one value",
		"--into a --into=": "one value", "--into= --into a": "one value", "--source a --source b": "one value", "--user a --user b": "one value",
		"--header A=1 --header a=2": "both", "--header A": "KEY=VALUE", "--dm 1:3:1,4:6:1": "one range", "--dm=": "empty", "--nodes=": "empty",
	} {
		if _, err := parseFlags(strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v, want a refusal with %q", args, err, cause)
		}
	}
	if _, err := parseFlags(strings.Fields("--par a --par a --bins 8 --bins 08 --keep 1d --keep 24h --sk --sk --header A=1,a=1")...); err != nil {
		t.Errorf("values that agree were refused: %v", err)
	}
}

func TestALaterValueOverridesASetting(t *testing.T) {
	if p, err := parseFlags("--cores", "1", "--cores", "2"); err != nil || p.cores != 2 {
		t.Errorf("got %d and %v", p.cores, err)
	}
}

// pflag's maps and counters add up their uses, but are no listValues.
func TestNoCommandHasAFlagThatTheRulesMisread(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if typ := f.Value.Type(); strings.HasPrefix(typ, "stringTo") || typ == "count" {
				t.Errorf("%s --%s is a %s: make it a listFunc", cmd.CommandPath(), f.Name, typ)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(root)
}
