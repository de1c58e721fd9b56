package api

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Option is one of a job's options. Each is declared once, as a field of
// JobRequest or recipe.Args with these tags:
//
//	help    what it does, with a [word] in brackets to stand for its value
//	search  its help for that operation, if that differs
//	option  its name, if that is not its JSON name
//	for     the operations that take it, if not all do
//	as      one of the values of Option.As, if users give it otherwise than as the field's plain value
//
// The command's flags and SQL's WITH list are made from them, and a test holds
// Python's JobOptions to them.
type Option struct {
	Name string // with underscores, which the command writes as hyphens
	Help string
	As   string
	// Field points into the request: a *string, *int, *int64, *float64, *[]float64 or *bool.
	Field any
	// Range, if not nil, is the field that takes LO:HI:STEP in place of a list.
	Range *string
	// Zero, if not nil, is the field that says that the option was given as 0.
	Zero *bool
	// Nth, if not nil, returns the field for the option's nth value, which is that of the nth pulsar. The first is Field.
	Nth func(n int) any

	ops []string
}

// The values of Option.As.
const (
	AsFile     = "file"     // the field holds its text
	AsDuration = "duration" // the field holds its seconds
	AsList     = "list"     // the field holds its items with commas between, and a repeated flag adds to them
	AsPositive = "positive" // 0 in the field means the default, and so users may not give it
)

// Takes reports whether the option means anything to an operation.
func (o Option) Takes(op recipe.Op) bool {
	return len(o.ops) == 0 || slices.Contains(o.ops, string(op))
}

// Options lists the request's options, in the order of its fields.
func (r *JobRequest) Options() (options []Option) {
	request := reflect.ValueOf(r).Elem()
	for _, f := range reflect.VisibleFields(request.Type()) {
		help := cmp.Or(f.Tag.Get(string(r.Op)), f.Tag.Get("help"))
		if help == "" {
			continue
		}
		field := request.FieldByIndex(f.Index).Addr()
		if f.Type.Kind() == reflect.String {
			field = field.Convert(reflect.TypeFor[*string]())
		}
		name, _, _ := strings.Cut(cmp.Or(f.Tag.Get("option"), f.Tag.Get("json")), ",")
		o := Option{Name: name, Help: help, As: f.Tag.Get("as"), Field: field.Interface(), ops: strings.Fields(f.Tag.Get("for"))}
		if o.Field == any(&r.DMs) {
			o.Range = &r.DMRange
		}
		if o.Field == any(&r.RM) {
			o.Zero = &r.ZeroRM
		}
		if _, repeats := reflect.TypeFor[recipe.Folding]().FieldByName(f.Name); repeats {
			o.Nth = func(n int) any {
				if n == 0 {
					return o.Field
				}
				for len(r.OtherPulsars) < n {
					r.OtherPulsars = append(r.OtherPulsars, recipe.Folding{})
				}
				return reflect.ValueOf(&r.OtherPulsars[n-1]).Elem().FieldByName(f.Name).Addr().Interface()
			}
		}
		options = append(options, o)
	}
	return options
}

// Fields returns an option's field, and those that it has for other pulsars.
func (r *JobRequest) Fields(o Option) []any {
	fields := []any{o.Field}
	for n := 1; o.Nth != nil && n <= len(r.OtherPulsars); n++ {
		fields = append(fields, o.Nth(n))
	}
	return fields
}

// ForgetOthers leaves an option no value but the first pulsar's. It does not change a copy of the request.
func (r *JobRequest) ForgetOthers(name string) {
	if len(r.OtherPulsars) == 0 {
		return
	}
	r.OtherPulsars = slices.Clone(r.OtherPulsars)
	for _, o := range r.Options() {
		if o.Name == name {
			for _, field := range r.Fields(o)[1:] {
				reflect.ValueOf(field).Elem().SetZero()
			}
		}
	}
	if r.OtherPulsars = slices.DeleteFunc(r.OtherPulsars, func(f recipe.Folding) bool { return f == recipe.Folding{} }); len(r.OtherPulsars) == 0 {
		r.OtherPulsars = nil
	}
}

// Same reports whether two requests ask for the same job, however each spells
// its defaults.
func (r JobRequest) Same(other JobRequest) bool {
	canonical := func(r JobRequest) JobRequest {
		r.Args, r.Placement, r.Method = r.Canonical(), cmp.Or(r.Placement, "auto"), cmp.Or(r.Method, "auto")
		return r
	}
	return reflect.DeepEqual(canonical(r), canonical(other))
}

// DMText returns a job's DMs, if it has any, as --dm takes them.
func (r JobRequest) DMText() string {
	if r.DMRange != "" {
		return r.DMRange
	}
	var texts []string
	for i, args := range r.EachPulsar() {
		for _, dm := range args.Canonical().DMs { // which reads an ephemeris's
			if text := fmt.Sprint(dm); i == 0 || len(r.DMs) == 0 && !slices.Contains(texts, text) {
				texts = append(texts, text)
			}
		}
	}
	return strings.Join(texts, ",")
}
