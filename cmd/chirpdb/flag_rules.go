package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/base/list"
)

// applyFlagRules makes every flag of a command, and of all those under it, a listFlag or a singleFlag, unless it is a pulsarFlag.
// So a command declares its flags by pflag's usual calls, and none can be read otherwise than the rest.
func applyFlagRules(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if items, ok := f.Value.(listValue); ok {
			f.Value = &listFlag{listValue: items}
		} else if _, repeats := f.Value.(*pulsarFlag); !repeats {
			f.Value = &singleFlag{Value: f.Value, once: couldMeanBoth(f)}
		}
		if f.DefValue == "[]" || f.DefValue == "0s" { // which pflag's help leaves out only for its own types
			f.DefValue = ""
		}
	})
	for _, sub := range cmd.Commands() {
		applyFlagRules(sub)
	}
}

// jobOption is the annotation of a flag that is one of a job's options.
const jobOption = "job option"

// selectors are the flags that pick or name what a command works on, whichever command has them.
var selectors = []string{"par", "job", "label", "user", "owner", "project", "host", "into", "band", "from", "keep"}

// couldMeanBoth reports whether a user who gives a flag two values may expect both to count: it
// is a job's option, a condition or a selector. Any other is a setting, which a later value overrides.
func couldMeanBoth(f *pflag.Flag) bool {
	_, ofJob := f.Annotations[jobOption]
	_, condition := f.Value.(*nonEmpty)
	return ofJob || condition || slices.Contains(selectors, f.Name)
}

// singleFlag takes one value.
type singleFlag struct {
	pflag.Value
	once    bool // the value may be repeated, but not changed
	earlier *string
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)

func (s *singleFlag) Set(text string) error {
	if slices.Contains([]string{"int", "int64", "uint64"}, s.Type()) {
		text = leadingZeros.ReplaceAllString(text, "$1$2") // pflag would take it for octal
	}
	before := s.String()
	if err := s.Value.Set(text); err != nil {
		return err
	}
	if s.once && s.earlier != nil && before != s.String() {
		return fmt.Errorf("it takes one value, and was given %q too", *s.earlier)
	}
	s.earlier = &text
	return nil
}

// listValue holds a list. All of pflag's slices do.
type listValue interface {
	pflag.Value
	// Replace makes these the list's only items.
	Replace(items []string) error
}

// listFlag takes items as package list reads them. Each use of the flag adds some.
type listFlag struct {
	listValue
	given []string
}

func (l *listFlag) Set(text string) error {
	split := list.Split
	if l.Type() == settingsType {
		split = list.SplitSettings
	}
	items, err := split(text)
	if err != nil {
		return err
	}
	if len(items) == 0 && !strings.HasPrefix(l.Type(), "string") { // only a list of names can mean "none"
		return errors.New("it is empty: give a value, or leave the option out")
	}
	l.given = slices.Insert(items, 0, l.given...)
	return l.Replace(l.given)
}

// settingsType is the type of a list whose items are KEY=VALUE.
const settingsType = "settings"

// listFunc is a listValue of some type, whose items a function stores.
type listFunc struct {
	typ   string
	store func(items []string) error
}

func (l listFunc) Type() string                 { return l.typ }
func (l listFunc) String() string               { return "" }
func (l listFunc) Set(item string) error        { return l.store([]string{item}) }
func (l listFunc) Replace(items []string) error { return l.store(items) }
