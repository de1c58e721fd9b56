package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

// Test clusters check the lines that their nodes do log. This covers those of rare faults.
func TestNoLogCallRepeatsAKey(t *testing.T) {
	tree, files, calls := os.DirFS("../../internal"), token.NewFileSet(), 0
	check := func(n ast.Node) bool {
		call, ok := n.(*ast.CallExpr)
		if !ok || len(call.Args) < 3 {
			return true
		}
		if name, ok := call.Fun.(*ast.SelectorExpr); !ok || !slices.Contains([]string{"Debug", "Info", "Warn", "Error"}, name.Sel.Name) {
			return true
		}
		calls++
		seen := []string{`"time"`, `"level"`, `"msg"`, `"node"`} // every line has these
		for pair := range slices.Chunk(call.Args[1:], 2) {
			if key, ok := pair[0].(*ast.BasicLit); ok {
				if slices.Contains(seen, key.Value) {
					t.Errorf("%s logs the key %s twice", files.Position(key.Pos()), key.Value)
				}
				seen = append(seen, key.Value)
			}
		}
		return true
	}
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if err != nil || !strings.Contains(string(text), "Log") && !strings.Contains(string(text), "slog") {
			return err
		}
		file, err := parser.ParseFile(files, name, text, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(file, check)
		}
		return err
	})
	if err != nil || calls < 20 {
		t.Errorf("found %d calls: %v", calls, err)
	}
}
