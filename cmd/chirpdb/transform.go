package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func init() {
	root.AddCommand(
		transformCommand(recipe.Dedisperse, "dedisperse NAME... --dm X[,X...]", "Remove dispersion coherently"),
		transformCommand(recipe.Filter, "filter NAME... (--response SIGNAL | --taps SIGNAL)", "Filter a signal by a stored frequency response or impulse response"),
		transformCommand(recipe.FFT, "fft NAME...", "Transform each stream: unscaled, in natural order"),
		transformCommand(recipe.IFFT, "ifft NAME...", "Transform each stream back, with the 1/N"),
	)
}

// submission is a job as the command line gives it.
type submission struct {
	client.JobRequest
	explain, detach bool
	// find picks the recordings to work on, in place of names.
	find     client.ListRequest
	extracts bool
}

func transformCommand(op recipe.Op, use, short string) *cobra.Command {
	var s submission
	s.Op = op
	cmd := &cobra.Command{Use: use, Short: short, Args: s.checkInputs, RunE: connected(s.run)}
	cmd.Long = short + `.

Several NAMEs make a job each, and so does every recording that conditions such as --source find.
These jobs share a --label, and their submission waits whenever the queue is full.

With --if-stale the same line can be run again and again, as from a crontab. In --par, --predictor, --polyco
and --into, {source} stands for each input's SOURCE.`
	cmd.SetUsageFunc(showJobUsage)
	f := cmd.Flags()
	for _, o := range s.Options() {
		if o.Takes(op) {
			addOption(f, o)
		}
	}
	if op == recipe.Filter {
		cmd.MarkFlagsOneRequired("response", "taps")
	}
	f.BoolVar(&s.explain, "explain", false, "show the plans and their prices, and run nothing")
	f.BoolVar(&s.detach, "detach", false, "print the job's ID, or the label of several, and don't wait")
	f.Var((*nonEmpty)(&s.find.Prefix), "prefix", "in place of names, every recording whose name starts with this `text`")
	f.BoolVar(&s.extracts, "extracts", false, "in place of whole recordings, take the extracts that the conditions find")
	whereFlags(f, &s.find.Where, "kind", "label")
	return cmd
}

func (s *submission) checkInputs(_ *cobra.Command, names []string) error {
	if finds := s.find.Prefix != "" || len(s.find.Query()) > 0 || s.extracts; finds == (len(names) > 0) {
		return errs.Invalid.Errorf("give either the inputs' names, or conditions such as --source or --prefix that find them")
	}
	if s.explain && len(names) != 1 {
		return errs.Invalid.Errorf("--explain takes one input, by name")
	}
	return nil
}

// listOrRange is a list of numbers that also takes LO:HI:STEP.
type listOrRange struct {
	listValue
	span *string
}

func (l listOrRange) Replace(items []string) error {
	var numbers []string
	for _, item := range items {
		switch {
		case !strings.Contains(item, ":"):
			numbers = append(numbers, item)
		case *l.span != "" && *l.span != item:
			return errs.Invalid.Errorf("a job takes one range")
		default:
			*l.span = item
		}
	}
	return l.listValue.Replace(numbers)
}

// pulsarFlag gives each of its values to the next pulsar.
type pulsarFlag struct {
	pflag.Value // of the first
	option      api.Option
	given       int
}

func (p *pulsarFlag) Set(text string) error {
	var one pflag.FlagSet
	addOption(&one, api.Option{Name: p.option.Name, Field: p.option.Nth(p.given)})
	p.given++
	return one.Lookup(p.option.Name).Value.Set(text)
}

// addOption makes an option's flag. That of a file holds its path until the job is sent.
func addOption(f *pflag.FlagSet, o api.Option) {
	name, help := strings.ReplaceAll(o.Name, "_", "-"), strings.NewReplacer("[", "`", "]", "`").Replace(o.Help)
	switch field := o.Field.(type) {
	case *string:
		if o.As == api.AsList {
			f.Var(listFunc{"string", func(items []string) error { *field = strings.Join(items, ","); return nil }}, name, help)
		} else {
			f.StringVar(field, name, "", help)
		}
	case *bool:
		f.BoolVar(field, name, false, help)
	case *int:
		f.IntVar(field, name, 0, help)
	case *int64:
		f.Int64Var(field, name, 0, help)
	case *[]float64:
		if f.Float64SliceVar(field, name, nil, help); o.Range != nil {
			flag := f.Lookup(name)
			flag.Value = listOrRange{flag.Value.(listValue), o.Range}
		}
	case *float64:
		switch o.As {
		case api.AsDuration:
			f.Var((*secondsFlag)(field), name, help)
		case api.AsPositive:
			f.Var((*positiveFlag)(field), name, help)
		default:
			f.Float64Var(field, name, 0, help)
		}
	default:
		panic(fmt.Sprintf("option %s has the type %T, which has no flag", name, field))
	}
	if flag := f.Lookup(name); o.Nth != nil {
		flag.Value = &pulsarFlag{Value: flag.Value, option: o}
	} else if o.Zero != nil {
		flag.Value = zeroFlag{flag.Value, o}
	}
	f.Lookup(name).Annotations = map[string][]string{jobOption: nil}
}

// zeroFlag is a number that means something else at 0 than if it is left out.
type zeroFlag struct {
	pflag.Value
	option api.Option
}

func (f zeroFlag) Set(text string) error {
	err := f.Value.Set(text)
	*f.option.Zero = *f.option.Field.(*float64) == 0
	return err
}

func (s *submission) run(ctx context.Context, c *client.Client, args []string) error {
	files, err := readOptionFiles(s.JobRequest)
	if err != nil {
		return err
	}
	if len(args) != 1 {
		return s.runAll(ctx, c, args, files)
	}
	if s.JobRequest, err = files.requestFor(ctx, c, s.JobRequest, args[0]); err != nil {
		return err
	}
	if s.explain {
		explanation, err := c.Explain(ctx, s.JobRequest)
		if err != nil {
			return err
		}
		return report(explanation, func(w io.Writer) { fmt.Fprint(w, explanation.Text()) })
	}
	job, err := c.Submit(ctx, s.JobRequest)
	if err != nil {
		return err
	}
	if s.detach {
		return report(job, func(w io.Writer) { fmt.Fprintln(w, job.ID) })
	}
	if job, err = await(ctx, c, job); err != nil {
		return err
	}
	return report(job, func(w io.Writer) {
		summarise(w, job)
		if job.Unlisted != nil {
			listBrightest(ctx, w, c, job)
		}
	})
}
