// Command typecheck checks the module's packages and tests for the architectures
// that it is given, with the toolchain that go would use. It reads only the
// declarations of libraries, and so takes seconds where a build takes minutes.
package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"log"
	"os"
	"strings"

	"golang.org/x/tools/go/packages"
)

func main() {
	log.SetFlags(0)
	root, err := os.Getwd()
	if err != nil {
		log.Fatal(err)
	}
	parse := func(files *token.FileSet, name string, text []byte) (*ast.File, error) {
		file, err := parser.ParseFile(files, name, text, parser.SkipObjectResolution)
		if err == nil && !strings.HasPrefix(name, root+"/") {
			for _, d := range file.Decls {
				if f, ok := d.(*ast.FuncDecl); ok {
					f.Body = nil
				}
			}
		}
		return file, err
	}
	status := 0
	for _, arch := range os.Args[1:] {
		own, err := packages.Load(&packages.Config{
			Mode:  packages.NeedImports | packages.NeedDeps | packages.NeedTypes | packages.NeedTypesSizes,
			Tests: true, Env: append(os.Environ(), "GOARCH="+arch), ParseFile: parse,
		}, "./...")
		if err != nil {
			log.Fatal(err)
		}
		for _, p := range own {
			if strings.HasSuffix(p.ID, ".test") {
				continue // a test's generated main, which lies outside the module and so has lost its bodies
			}
			for _, e := range p.Errors {
				log.Printf("%s: %v", arch, e)
				status = 1
			}
		}
	}
	os.Exit(status)
}
