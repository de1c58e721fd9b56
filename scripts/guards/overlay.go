package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// removedVariable is the environment variable that lists the guards which a rewritten program does without.
const removedVariable = "REMOVED_GUARDS"

// switches is the file that each package with guards is given.
const switches = `package %s

import (
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

var removedGuards = strings.Fields(os.Getenv("` + removedVariable + `"))

func guardIsRemoved(name string) bool { return slices.Contains(removedGuards, name) }

func guardOr[T any](name string, guard T, standIn ...T) (idle T) {
	if !guardIsRemoved(name) {
		return guard
	} else if len(standIn) > 0 {
		return standIn[0]
	}
	switch idle := any(&idle).(type) {
	case *catalog.Cond:
		*idle = catalog.Cond{Key: "no such key"}
	case *catalog.Op:
		*idle = catalog.Delete("no such key")
	}
	return idle
}
`

// switchable returns the code that takes a guard's place. It is on one line, so failures have the source's line numbers.
func (g guard) switchable() string {
	switch {
	case g.isStatement:
		return fmt.Sprintf("if guardIsRemoved(%q) { %s } else { %s }", g.name, g.standIn, g.code)
	case strings.HasPrefix(g.code, "{"): // a literal in a list of conditions
		return fmt.Sprintf("guardOr(%q, catalog.Cond%s)", g.name, g.code)
	}
	return fmt.Sprintf("guardOr(%q, %s, %s)", g.name, g.code, g.standIn)
}

// writeOverlay puts in dir the sources with every guard made switchable, and returns the file for go's -overlay.
// So the tests are built once, not once for each guard.
func writeOverlay(dir string, guards []guard) (string, error) {
	sources := map[string]string{}
	lastFirst := func(a, b guard) int { return b.at.Offset - a.at.Offset } // so that no change moves a later one
	for _, g := range slices.SortedFunc(slices.Values(guards), lastFirst) {
		path, folder := g.at.Filename, filepath.Dir(g.at.Filename)
		if sources[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			sources[path] = string(text)
		}
		rest, intact := strings.CutPrefix(sources[path][g.at.Offset:], g.code)
		if !intact {
			return "", fmt.Errorf("%s: guard %s overlaps another", g.at, g.name)
		}
		sources[path] = sources[path][:g.at.Offset] + g.switchable() + rest
		sources[filepath.Join(folder, "guard_switches.go")] = fmt.Sprintf(switches, filepath.Base(folder))
	}

	replace := map[string]string{}
	for path, text := range sources {
		rewritten := filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(rewritten, []byte(text), 0o600); err != nil {
			return "", err
		}
		replace[path] = rewritten
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
