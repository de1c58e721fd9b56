package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const guardMark, proofMark = "//guard:", "//proves:"

// guard is an expression or a statement that a mark names.
type guard struct {
	name string
	at   token.Position
	// code is the guard's text, and standIn what takes its place. If that is empty, its type decides.
	code, standIn string
	isStatement   bool
}

// proof is a test that must fail once some guards are removed together.
type proof struct {
	guards []string
	test   string
	at     token.Position
}

// marks is all the guards and proofs under a folder.
type marks struct {
	guards []guard
	proofs []proof
}

func readMarks(root string) (m marks, _ error) {
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return m.addFile(path, string(text))
	})
	return m, err
}

func (m *marks) addFile(path, text string) error {
	if !strings.Contains(text, guardMark) && !strings.Contains(text, proofMark) {
		return nil
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, text, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for _, group := range file.Comments {
		for _, comment := range group.List {
			at := files.Position(comment.Pos())
			if mark, ok := strings.CutPrefix(comment.Text, guardMark); ok {
				var g guard
				g.name, mark, _ = strings.Cut(mark, " ")
				g.code, g.standIn, _ = strings.Cut(mark, " => ")
				node := findCode(files, file, text, files.Position(group.End()).Line+1, g.code)
				if node == nil {
					return fmt.Errorf("%s: the next line of code has no expression or statement %q", at, g.code)
				}
				_, g.isStatement = node.(ast.Stmt)
				g.at = files.Position(node.Pos())
				m.guards = append(m.guards, g)
			} else if mark, ok := strings.CutPrefix(comment.Text, proofMark); ok {
				test := testAt(file, comment.Pos())
				if test == "" {
					return fmt.Errorf("%s: the mark is neither in a test nor above one", at)
				}
				for together := range strings.FieldsSeq(mark) {
					m.proofs = append(m.proofs, proof{strings.Split(together, "+"), test, at})
				}
			}
		}
	}
	return nil
}

// findCode returns the first node that begins on a line and is spelt as code, or nil.
func findCode(files *token.FileSet, file *ast.File, text string, line int, code string) ast.Node {
	for node := range ast.Preorder(file) {
		if from := files.Position(node.Pos()); from.Line == line && text[from.Offset:files.Position(node.End()).Offset] == code {
			return node
		}
	}
	return nil
}

// testAt returns the name of the test that holds or follows a position, or "" if that is something else.
func testAt(file *ast.File, pos token.Pos) string {
	for _, decl := range file.Decls {
		if decl.End() < pos {
			continue
		}
		if f, ok := decl.(*ast.FuncDecl); ok && strings.HasPrefix(f.Name.Name, "Test") {
			return f.Name.Name
		}
		break
	}
	return ""
}

// check returns an error unless each guard has a name of its own and a proof, and each proof's guards exist.
func (m marks) check() error {
	var faults []error
	named := map[string]bool{}
	for _, g := range m.guards {
		if named[g.name] {
			faults = append(faults, fmt.Errorf("%s: another guard is named %s", g.at, g.name))
		}
		named[g.name] = true
		if !slices.ContainsFunc(m.proofs, func(p proof) bool { return slices.Contains(p.guards, g.name) }) {
			faults = append(faults, fmt.Errorf("%s: no test is marked %s%s", g.at, proofMark, g.name))
		}
	}
	for _, p := range m.proofs {
		for _, name := range p.guards {
			if !named[name] {
				faults = append(faults, fmt.Errorf("%s: there is no guard %s", p.at, name))
			}
		}
	}
	return errors.Join(faults...)
}
