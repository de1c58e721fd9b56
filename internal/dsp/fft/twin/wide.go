package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"regexp"
	"strings"
)

const (
	wideBuild  = "go1.27 && goexperiment.simd && amd64"
	wideHeader = generated + "//go:build " + wideBuild + `

package fft

import (
	"math"
	"simd/archsimd"
	"unsafe"
)
`
	plainHeader = generated + "//go:build !(" + wideBuild + `)

package fft

import "unsafe"
`
	// wideEntry takes a function's signature, its kernel's name and the arguments.
	// See shuffle_amd64.go for why it clears the registers.
	wideEntry = `
%[1]s {
	switch vectorBits {
	case 512:
		%[2]sx16(%[3]s)
		archsimd.ClearAVXUpperBits()
	case 256:
		%[2]sx8(%[3]s)
		archsimd.ClearAVXUpperBits()
	default:
		%[2]s(%[3]s)
	}
}
`
	plainEntry = "\n%s { %s(%s) }\n"
)

// kernels gathers the unexported declarations of the *_simd.go files.
type kernels struct {
	text        string
	names       []string // of its types and functions
	wide, plain string   // the functions that choose a kernel
}

func (k *kernels) add(source string) error {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	text := func(n ast.Node) string { return source[n.Pos()-file.FileStart : n.End()-file.FileStart] }
	for _, decl := range file.Decls {
		switch d := decl.(type) {
		case *ast.GenDecl:
			if spec, ok := d.Specs[0].(*ast.TypeSpec); ok {
				k.names, k.text = append(k.names, spec.Name.Name), k.text+"\n"+text(d)+"\n"
			}
		case *ast.FuncDecl:
			if k.text += "\n//go:norace\n//go:nocheckptr\n" + oneLine(text(d)) + "\n"; d.Recv == nil {
				k.names = append(k.names, d.Name.Name)
			}
			if name, ok := strings.CutSuffix(d.Name.Name, "Kernel"); ok {
				k.addEntry("func "+name+text(d.Type.Params), d)
			}
		}
	}
	return nil
}

func (k *kernels) addEntry(signature string, kernel *ast.FuncDecl) {
	var arguments []string
	for _, field := range kernel.Type.Params.List {
		for _, name := range field.Names {
			arguments = append(arguments, name.Name)
		}
	}
	k.wide += fmt.Sprintf(wideEntry, signature, kernel.Name, strings.Join(arguments, ", "))
	k.plain += fmt.Sprintf(plainEntry, signature, kernel.Name, strings.Join(arguments, ", "))
}

var (
	comments   = regexp.MustCompile(`//.*`)
	continued  = regexp.MustCompile(`([{,])\s*\n\s*`)
	lineBreaks = regexp.MustCompile(`\s*\n\s*`)
	vectors    = regexp.MustCompile(`simd\.(\w+(32|64))s\b`)
)

// oneLine joins the lines of a function. An inlined call leaves a no-op behind,
// unless the caller has an instruction of its own on the same line.
func oneLine(text string) string {
	return lineBreaks.ReplaceAllString(continued.ReplaceAllString(comments.ReplaceAllString(text, ""), "$1 "), "; ")
}

// onArch returns the declarations on the archsimd types that hold so many float32s.
func (k *kernels) onArch(lanes int) string {
	text := vectors.ReplaceAllStringFunc(k.text, func(name string) string {
		name = strings.TrimSuffix(name, "s")
		if strings.HasSuffix(name, "64") {
			return fmt.Sprint("arch", name, "x", lanes/2)
		}
		return fmt.Sprint("arch", name, "x", lanes)
	})
	names := regexp.MustCompile(`\b(` + strings.Join(k.names, "|") + `)\b`)
	return names.ReplaceAllString(text, fmt.Sprint("${1}x", lanes))
}
