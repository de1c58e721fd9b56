package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// layers returns the folders and packages of CONTRIBUTING.md's table, from the top.
func layers(t *testing.T, tree fs.FS) (order []string) {
	text, err := fs.ReadFile(tree, "CONTRIBUTING.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(text), "| Folder |")
	table, _, _ = strings.Cut(table, "\n\n")
	word := regexp.MustCompile("[a-z][a-z0-9]*")
	for _, line := range strings.Split(table, "\n")[2:] {
		cells := strings.Split(line, "|")
		folder, packages := word.FindString(cells[1]), word.FindAllString(cells[2], -1)
		if packages == nil {
			order = append(order, folder)
		}
		for _, name := range packages {
			order = append(order, folder+"/"+name)
		}
	}
	return order
}

// forbidden lists the imports that the order alone would allow.
var forbidden = []struct{ from, to *regexp.Regexp }{
	{regexp.MustCompile("^client"), regexp.MustCompile("^(server|job|storage|cluster/(host|etcd|user|load|member|catalog|recovery|trust))")},
	{regexp.MustCompile("^(job|storage)/"), regexp.MustCompile("^cluster/(host|etcd|recovery)")},
}

func TestPackagesImportOnlyFromLowerRows(t *testing.T) {
	tree := os.DirFS("../..")
	order := layers(t, tree)
	rank := func(pkg string) int {
		return slices.IndexFunc(order, func(listed string) bool { return strings.HasPrefix(pkg+"/", listed+"/") })
	}
	checked := 0
	check := func(name string, _ fs.DirEntry, err error) error {
		own := strings.TrimPrefix(path.Dir(name), "internal/")
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(own, "test") {
			return err
		}
		if rank(own) < 0 {
			t.Errorf("CONTRIBUTING.md does not list %s", own)
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			pkg, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/kestrel-ridge/chirpdb/")
			if pkg = strings.TrimPrefix(pkg, "internal/"); !ours {
				continue
			}
			checked++
			if rank(pkg) < rank(own) {
				t.Errorf("%s imports %s, which CONTRIBUTING.md puts above it", name, pkg)
			}
			for _, rule := range forbidden {
				if rule.from.MatchString(own) && rule.to.MatchString(pkg) {
					t.Errorf("%s may not import %s", name, pkg)
				}
			}
		}
		return nil
	}
	for _, root := range []string{"faults", "bench", "client", "internal"} {
		if err := fs.WalkDir(tree, root, check); err != nil {
			t.Fatal(err)
		}
	}
	if checked == 0 {
		t.Error("no import was checked: the table or the tree has changed its form")
	}
}
