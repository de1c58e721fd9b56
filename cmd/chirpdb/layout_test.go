package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// layers returns the row of each package in CONTRIBUTING.md's table, from the top.
func layers(t *testing.T, tree fs.FS) map[string]int {
	text, err := fs.ReadFile(tree, "CONTRIBUTING.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "| Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string]int{}
	for row, line := range strings.Split(table, "\n")[1:] {
		for _, name := range regexp.MustCompile("[a-z/]+").FindAllString(strings.Split(line, "|")[1], -1) {
			rows[name] = row
		}
	}
	return rows
}

func TestPackagesImportOnlyFromLowerRows(t *testing.T) {
	tree := os.DirFS("../..")
	rows := layers(t, tree)
	rowOf := func(pkg string) (row int, listed bool) {
		for pkg = strings.TrimPrefix(pkg, "internal/"); pkg != "." && !listed; pkg = path.Dir(pkg) {
			row, listed = rows[pkg]
		}
		return row, listed
	}
	checked := 0
	for _, pattern := range []string{"client/*.go", "internal/*/*.go", "internal/*/*/*.go"} {
		files, _ := fs.Glob(tree, pattern) // the pattern is valid
		for _, name := range files {
			own, listed := rowOf(path.Dir(name))
			if !listed || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test") {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.ImportsOnly)
			if err != nil {
				t.Fatal(err)
			}
			for _, spec := range file.Imports {
				if pkg, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/kestrel-ridge/chirpdb/"); ours {
					checked++
					if row, listed := rowOf(pkg); listed && row < own {
						t.Errorf("%s imports %s, which CONTRIBUTING.md puts above it", name, pkg)
					}
				}
			}
		}
	}
	if checked == 0 {
		t.Error("no import was checked: the table or the tree has changed its form")
	}
}
