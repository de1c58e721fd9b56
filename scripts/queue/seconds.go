package main

import (
	_ "embed"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// secondsFile says how long each slow test and chore takes. It only orders and groups them, so it need not be up to date.
const secondsFile = "scripts/queue/seconds.txt"

// slow is the least number of seconds that is worth a line there.
const slow = 4

//go:embed seconds.txt
var secondsText string

// known has that file's seconds, by name.
var known = func() map[string]float64 {
	seconds := map[string]float64{}
	for line := range strings.Lines(secondsText) {
		number, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		seconds[name], _ = strconv.ParseFloat(number, 64)
	}
	return seconds
}()

// expected returns the seconds that a test will take.
func (b build) expected(folder, test string) float64 {
	if seconds, ok := known[b.name+" "+folder+" "+test]; ok {
		return seconds
	}
	return b.slowness * 0.6
}

func writeSeconds(seconds map[string]float64) error {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(seconds)) {
		if seconds[name] >= slow && !strings.HasPrefix(name, raced.name) || seconds[name] >= slow*raced.slowness {
			text = fmt.Appendf(text, "%.0f %s\n", seconds[name], name)
		}
	}
	return os.WriteFile(secondsFile, text, 0o600)
}
