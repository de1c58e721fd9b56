package main

import (
	"context"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
)

// changes has the names of the tests that are new or changed, by their Go package's folder or their Python file.
type changes map[string][]string

// changedSince compares the working tree with the last commit that it shares with another.
func changedSince(ctx context.Context, commit string) (changes, error) {
	base, err := git(ctx, "merge-base", "HEAD", commit)
	if err != nil {
		return nil, err
	}
	base = strings.TrimSpace(base)
	edited, err := git(ctx, "diff", "--name-only", "--diff-filter=d", base)
	if err != nil {
		return nil, err
	}
	untracked, err := git(ctx, "ls-files", "--others", "--exclude-standard")
	if err != nil {
		return nil, err
	}
	found := changes{}
	for _, file := range strings.Fields(edited + untracked) {
		place, split := path.Dir(file), goDeclarations
		if isPythonTest(file) {
			place, split = file, pythonDeclarations
		} else if !strings.HasSuffix(file, "_test.go") {
			continue
		}
		now, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		before, _ := git(ctx, "show", base+":"+file) // a new file had no text
		if tests := changedTests(split(before), split(string(now))); len(tests) > 0 {
			found[place] = append(found[place], tests...)
		}
	}
	return found, nil
}

func git(ctx context.Context, words ...string) (string, error) {
	output, err := exec.CommandContext(ctx, "git", words...).Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w", strings.Join(words, " "), err)
	}
	return string(output), nil
}

var (
	testName = regexp.MustCompile(`^(Test|Fuzz|Example|test_)`)
	word     = regexp.MustCompile(`\w+`)
)

// changedTests compares the texts of one file's declarations. A test has also changed if it uses a changed declaration of that file.
func changedTests(before, now map[string]string) (tests []string) {
	changed := map[string]bool{}
	for growing := true; growing; {
		growing = false
		for name, text := range now {
			usesChanged := slices.ContainsFunc(word.FindAllString(text, -1), func(used string) bool { return changed[used] })
			if !changed[name] && (text != before[name] || usesChanged) {
				changed[name], growing = true, true
			}
		}
	}
	for name := range changed {
		if testName.MatchString(name) && name != "TestMain" {
			tests = append(tests, name)
		}
	}
	slices.Sort(tests)
	return tests
}

// goDeclarations returns the text of each function, variable and constant. Methods of one name count as one.
func goDeclarations(text string) map[string]string {
	texts := map[string]string{}
	file, _ := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution) // the compiler reports any error
	ast.Inspect(file, func(node ast.Node) bool {
		var names []*ast.Ident
		switch declared := node.(type) {
		case *ast.FuncDecl:
			names = []*ast.Ident{declared.Name}
		case *ast.ValueSpec:
			names = declared.Names
		}
		for _, name := range names {
			texts[name.Name] += text[node.Pos()-file.FileStart : min(int(node.End()-file.FileStart), len(text))]
		}
		return names == nil
	})
	return texts
}

// pythonFunction matches a function at the top of a file with its decorators, up to the next of the two blank lines that ruff leaves.
var pythonFunction = regexp.MustCompile(`(?ms)^(?:@.*?)?^(?:async )?def (\w+).*?(?:\n\n\n|\z)`)

func pythonDeclarations(text string) map[string]string {
	texts := map[string]string{}
	for _, found := range pythonFunction.FindAllStringSubmatch(text, -1) {
		texts[found[1]] = strings.TrimSpace(found[0])
	}
	return texts
}
