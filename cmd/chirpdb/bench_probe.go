package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench/probe"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const (
	probePort = "7399"
	probeMiB  = 600
)

func init() {
	var self int
	cmd := &cobra.Command{
		Use:   "probe --self N HOST HOST...",
		Short: "Measure this machine's link, disk and processors, for the roofline",
		Long: "Start it on every machine within a minute, with the same hosts. It listens on port " + probePort + ", and writes in --under.\n" +
			"Keep what each prints with --json, for `chirpdb bench --probes`.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, hosts []string) error {
			if self < 0 || self >= len(hosts) {
				return errs.Invalid.Errorf("--self is %d: give this machine's place among the hosts, from 0 to %d", self, len(hosts)-1)
			}
			for i, host := range hosts {
				hosts[i] = net.JoinHostPort(host, probePort)
			}
			rates, err := probe.Machine(hosts, self, benchCluster.under, probeMiB)
			if err != nil {
				return err
			}
			return report(rates, func(w io.Writer) { fmt.Fprintln(w, rates) })
		},
	}
	cmd.Flags().IntVar(&self, "self", 0, "this machine's place among the hosts, from 0")
	benchCommand.AddCommand(cmd)
}

// benchRates adds up the probes in some files, or probes a local cluster's machine. With neither, the rates are zero.
func benchRates(files []string) (sum probe.Rates, err error) {
	if len(files) == 0 && benchCluster.made {
		return probe.Local(global.cluster, probeMiB)
	}
	for _, name := range files {
		text, err := os.ReadFile(name) //nolint:gosec // The user named it.
		if err != nil {
			return sum, err
		}
		var r probe.Rates
		if json.Unmarshal(text, &r) != nil || !(min(r.Wire, r.Write, r.WireProcessor, r.Split, r.Power, r.Voltages) > 0) {
			return sum, errs.Invalid.Errorf("%s is not what `chirpdb bench probe --json` prints", name)
		}
		sum = sum.Add(r)
	}
	return sum, nil
}
