// Package emit writes vector kernels as straight-line Go, since the compiler will not
// inline a whole butterfly.
//
// A package with kernels has a command, gen, that gives Main a function. Main calls it
// once for each vector width: 16 lanes of float32 (AVX-512), 8 (AVX2), 4 (NEON) and 1
// (plain Go). It also writes, for each kernel, a function of that name which calls the
// copy that fft.Width chooses.
//
// In emitted text, Vf, Vu, Vi, Vs, Vd and Vq stand for the vectors of float32, uint32, int32, int16,
// float64 and uint64, and BroadcastVf and its like for their constructors. With one lane,
// they are the types of package onelane.
//
// Kernels take raw addresses, which their callers have checked, and leave out the race
// detector's checks. A pointer may step past the end of its buffer only as its loop
// ends, where the collector can't see it.
//
// The compiler's habits shape the code:
//   - It keeps the order of the source, so that order decides whether registers suffice.
//   - It folds a constant offset into p - x, but not into p + x. So kernels step by
//     subtracting, and take strides negated, by the name of back.
//   - It merges repeated loads of one address, and then spills the value.
//   - It has no prefetch, and no fused multiply-subtract (see Emitter.TimesFactor).
package emit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// Emitter writes the kernels of one width.
type Emitter struct {
	// Lanes is the number of float32s in a vector: 16, 8, 4 or 1.
	Lanes int

	text      strings.Builder
	kernels   []kernel
	tables    []string // the names given to Ints
	constants []uint32 // vectors, end to end

	// These belong to the kernel being written.
	lines  []string
	names  int
	loaded map[string]string // the name of each expression that Once has emitted
}

type kernel struct{ name, params string }

// Bytes returns the size of a vector.
func (e *Emitter) Bytes() int { return 4 * e.Lanes }

// Kernel emits a function without results. Its parameters may use the type unsafe.Pointer.
func (e *Emitter) Kernel(name, params string, body func()) {
	e.lines, e.names, e.loaded = nil, 0, map[string]string{}
	body()
	e.kernels = append(e.kernels, kernel{name, params})
	code := strings.Join(joinLets(e.spareCopies(dropUnused(e.lines))), "\n")
	if strings.Contains(code, "(constants") {
		code = fmt.Sprintf("constants := constants%s\n%s", e.suffix(), code)
	}
	if e.Lanes >= 8 {
		// Ordinary Go code uses the older SSE instructions. While the upper bits of the
		// registers are in use, each change between the two kinds stalls some processors.
		code += "\narchsimd.ClearAVXUpperBits()"
	}
	fmt.Fprintf(&e.text, "\n//go:norace\n//go:nocheckptr\nfunc %s%s(%s) {\n%s\n}\n", name, e.suffix(), params, code)
}

// Ints declares a variable of type []int, which takes the values given for the width in use.
func (e *Emitter) Ints(name string, values []int) {
	e.tables = append(e.tables, name)
	fmt.Fprintf(&e.text, "\nvar %s%s = %#v\n", name, e.suffix(), values)
}

func (e *Emitter) suffix() string { return fmt.Sprint("x", e.Lanes) }

// Line emits statements. A variable that they declare must not be named like Let's.
func (e *Emitter) Line(format string, args ...any) {
	e.lines = append(e.lines, strings.Split(fmt.Sprintf(format, args...), "\n")...)
}

// Let emits an expression, and returns the name of its value. It is left out if nothing uses it.
func (e *Emitter) Let(format string, args ...any) string {
	e.names++
	name := fmt.Sprint("v", e.names)
	e.Line("%s := %s", name, fmt.Sprintf(format, args...))
	return name
}

// Once is Let, unless the same expression is already in scope.
func (e *Emitter) Once(format string, args ...any) string {
	expression := fmt.Sprintf(format, args...)
	if e.loaded[expression] == "" {
		e.loaded[expression] = e.Let("%s", expression)
	}
	return e.loaded[expression]
}

// Forget makes Once emit every expression anew, which frees their registers.
func (e *Emitter) Forget() { clear(e.loaded) }

// Block emits a statement with a body, such as "for ; n > 0; n--" or "if plain".
func (e *Emitter) Block(header string, body func()) {
	outer := maps.Clone(e.loaded)
	e.Line("%s {", header)
	body()
	e.Line("}")
	e.loaded = outer
}

// Step adds a number of bytes, or an expression for one, to some pointers.
func (e *Emitter) Step(bytes any, pointers ...string) {
	for _, p := range pointers {
		e.Line("%s = unsafe.Add(%[1]s, %v)", p, bytes)
	}
}

// EachVector emits body for each vector of a run of 16 lanes, such as the real parts of an
// fft.Vec. Within it, the pointers point to that vector. Afterwards they are as before.
func (e *Emitter) EachVector(body func(), pointers ...string) {
	if e.Lanes == 16 {
		body()
		return
	}
	list := strings.Join(pointers, ", ")
	e.Block(fmt.Sprintf("for left, %s := %d, %[1]s; left > 0; left--", list, 16/e.Lanes), func() {
		body()
		e.Step(e.Bytes(), pointers...)
	})
}

// Legs returns a function that gives pointer i of a series that starts at p, -back bytes apart.
func (e *Emitter) Legs(p, back string) func(i int) string {
	legs := []string{p}
	return func(i int) string {
		for len(legs) <= i {
			legs = append(legs, e.Let("unsafe.Add(%s, -%s)", legs[len(legs)-1], back))
		}
		return legs[i]
	}
}

// Mem returns the expression for a vector in memory, of type Vf or the like. It may be assigned to.
func Mem(vector, p string, offset int) string {
	if offset == 0 {
		return fmt.Sprintf("(*(*%s)(%s))", vector, p)
	}
	return fmt.Sprintf("(*(*%s)(unsafe.Add(%s, %d)))", vector, p, offset)
}

// Table adds whole vectors to the constants, and returns where they are. Equal tables are
// kept apart, so that the compiler loads each where it is used.
func (e *Emitter) Table(values []float32) Address {
	at := e.Row("constants", 0).Plus(4 * len(e.constants))
	for _, x := range values {
		e.constants = append(e.constants, math.Float32bits(x))
	}
	return at
}

// constant returns a constant vector, which is loaded once in a scope.
func (e *Emitter) constant(vector string, words []uint32) string {
	at := 0
	for at < len(e.constants) && !slices.Equal(e.constants[at:at+e.Lanes], words) {
		at += e.Lanes
	}
	if at == len(e.constants) {
		e.constants = append(e.constants, words...)
	}
	return e.Once("*(*%s)(unsafe.Add(constants, %d))", vector, 4*at)
}

// Splat returns a Vf with x in every lane.
func (e *Emitter) Splat(x float64) string {
	if e.Lanes == 1 {
		return e.Once("Vf(%v)", float32(x))
	}
	return e.constant("Vf", slices.Repeat([]uint32{math.Float32bits(float32(x))}, e.Lanes))
}

// Word returns a Vu with x in every lane.
func (e *Emitter) Word(x uint32) string { return e.Words(func(int) uint32 { return x }) }

// Words returns a constant Vu.
func (e *Emitter) Words(word func(lane int) uint32) string { return e.constant("Vu", e.eachLane(word)) }

func (e *Emitter) eachLane(word func(lane int) uint32) []uint32 {
	words := make([]uint32, e.Lanes)
	for l := range words {
		words[l] = word(l)
	}
	return words
}

// Op emits a method of a vector, such as Add or MulAdd, and returns the name of its value.
func (e *Emitter) Op(method, x string, args ...string) string {
	if e.Lanes == 1 { // an inlined method would leave a no-op behind
		if method == "MulAdd" {
			return e.Let("%s*%s + %s", x, args[0], args[1])
		}
		if operator, ok := operators[method]; ok {
			return e.Let("%s %s %s", x, operator, args[0])
		}
	}
	return e.Let("%s.%s(%s)", x, method, strings.Join(args, ", "))
}

var operators = map[string]string{"Add": "+", "Sub": "-", "Mul": "*", "Div": "/", "And": "&", "Or": "|", "Xor": "^"}

// AddProduct returns sum + a*b. An empty sum is zero.
func (e *Emitter) AddProduct(sum, a, b string) string {
	if sum == "" {
		return e.Op("Mul", a, b)
	}
	return e.Op("MulAdd", a, b, sum)
}

// Horner returns the polynomial in x with some coefficients, the constant one first.
func (e *Emitter) Horner(x string, coefficients ...string) string {
	if len(coefficients) == 1 {
		return coefficients[0]
	}
	return e.Op("MulAdd", e.Horner(x, coefficients[1:]...), x, coefficients[0])
}

// Count returns n numbers from first on, a step apart.
func Count(first, step, n int) []int {
	list := make([]int, n)
	for i := range list {
		list[i] = first + i*step
	}
	return list
}
