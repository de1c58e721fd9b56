package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// flagError explains a mistake in a command's options.
func flagError(cmd *cobra.Command, err error) error {
	var flag *pflag.InvalidValueError
	var number *strconv.NumError
	if errors.As(err, &flag) && errors.As(err, &number) && errors.Is(err, strconv.ErrSyntax) {
		want := map[string]string{"ParseFloat": "a number", "ParseBool": "true or false"}[number.Func]
		if want == "" {
			want = "a whole number, in plain digits"
		}
		err = fmt.Errorf("--%s takes %s, not %q", flag.GetFlag().Name, want, number.Num)
	}
	return errs.Invalid.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
}

// showUsage makes the commands under parent say how they are called, when they
// get the wrong arguments or lack an option.
func showUsage(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		showUsage(cmd)
		check := cmd.Args
		if check == nil || cmd.HasSubCommands() {
			continue
		}
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := cmp.Or(check(cmd, args), cmd.ValidateRequiredFlags()); err != nil {
				return errs.Invalid.Errorf("%w; usage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
}

// group returns a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs, // without this and RunE, a mistyped subcommand would succeed
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}
