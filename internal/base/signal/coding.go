package signal

import "unsafe"

// Coding says how samples are stored. A complex sample is its real part, then
// its imaginary part. Values are little-endian, and those under 8 bits fill a
// byte from its low bits up. Each row starts on a byte.
type Coding struct {
	// Bits in one real value: 1, 2, 4, 8 or 16 for an integer, 32 for a float.
	Bits    int  `json:"bits"`
	Complex bool `json:"complex"`
	// Levels gives the value of each of the 2^Bits codes, for 8 bits or fewer.
	// Without it, integers are two's complement at face value.
	Levels []float32 `json:"levels,omitempty"`
}

// The plain codings: the only ones that readers and jobs meet.
var (
	Int8        = Coding{Bits: 8}
	ComplexInt8 = Coding{Bits: 8, Complex: true}
	Float32     = Coding{Bits: 32}
	Complex64   = Coding{Bits: 32, Complex: true}
)

// Values returns the number of real values in a sample.
func (c Coding) Values() int64 {
	if c.Complex {
		return 2
	}
	return 1
}

// SampleBits returns the size of one sample.
func (c Coding) SampleBits() int64 { return c.Values() * int64(c.Bits) }

// Bytes returns the size of a row of n samples.
func (c Coding) Bytes(n int64) int64 { return (n*c.SampleBits() + 7) / 8 }

// BoxBytes returns the size of all the rows of a box.
func (c Coding) BoxBytes(b Box) int64 { return int64(b.Streams) * c.Bytes(b.Len()) }

// IsPlain reports whether samples are face-value int8, or float32.
func (c Coding) IsPlain() bool { return c.Bits == 32 || c.Bits == 8 && c.Levels == nil }

// Wide reports whether values have over 8 bits, and so can be thousands of times the noise.
func (c Coding) Wide() bool { return c.Bits > 8 }

// Plain returns the coding in which samples stored as c are read.
func (c Coding) Plain() Coding {
	if c.IsPlain() {
		return c
	}
	return Coding{Bits: 32, Complex: c.Complex}
}

// Decode fills dst with the real values of src from value number first on.
func (c Coding) Decode(dst []float32, src []byte, first int64) {
	switch c.Bits {
	case 32:
		copy(As[byte](dst), src[4*first:])
	case 16:
		for i, v := range As[int16](src[2*first:])[:len(dst)] {
			dst[i] = float32(v)
		}
	case 8:
		decodeBytes(dst, src[first:], c.levels())
	default:
		c.decodePacked(dst, src, first)
	}
}

// faceValues holds the value of each two's-complement byte.
var faceValues = func() (values [256]float32) {
	for code := range values {
		values[code] = float32(int8(code))
	}
	return values
}()

// levels returns the value of each 8-bit code.
func (c Coding) levels() *[256]float32 {
	if c.Levels == nil {
		return &faceValues
	}
	return (*[256]float32)(c.Levels)
}

func decodeBytes(dst []float32, src []byte, levels *[256]float32) {
	src = src[:len(dst)]
	for ; len(dst) >= 4 && len(src) >= 4; dst, src = dst[4:], src[4:] {
		dst[0], dst[1], dst[2], dst[3] = levels[src[0]], levels[src[1]], levels[src[2]], levels[src[3]]
	}
	for i := range dst {
		dst[i] = levels[src[i]]
	}
}

// decodePacked decodes values of under 8 bits. A long run repays a table of all
// the values in each possible byte.
func (c Coding) decodePacked(dst []float32, src []byte, first int64) {
	var levels [16]float32
	for code := range 1 << c.Bits {
		levels[code] = float32(int8(code<<(8-c.Bits)) >> (8 - c.Bits))
	}
	copy(levels[:], c.Levels)
	oneByOne := func(dst []float32, src []byte, first int64) {
		for i := range dst {
			bit := (first + int64(i)) * int64(c.Bits)
			dst[i] = levels[src[bit>>3]>>(bit&7)&(1<<c.Bits-1)]
		}
	}
	perByte := int64(8 / c.Bits)
	if int64(len(dst)) < 512*perByte {
		oneByOne(dst, src, first)
		return
	}
	codes, table := make([]byte, 256), make([]float32, 256*perByte)
	for code := range codes {
		codes[code] = byte(code)
	}
	oneByOne(table, codes, 0)
	head := -first & (perByte - 1)
	whole := src[(first+head)/perByte:][:(int64(len(dst))-head)/perByte]
	tail := head + int64(len(whole))*perByte
	oneByOne(dst[:head], src, first)
	switch c.Bits {
	case 1:
		lookUp[[8]float32](dst[head:tail], whole, table)
	case 2:
		lookUp[[4]float32](dst[head:tail], whole, table)
	default:
		lookUp[[2]float32](dst[head:tail], whole, table)
	}
	oneByOne(dst[tail:], src, first+tail)
}

// lookUp sets dst to the values of each byte. dst and table have a Group for each byte and each code.
func lookUp[Group [2]float32 | [4]float32 | [8]float32](dst []float32, src []byte, table []float32) {
	groups, byCode := unsafe.Slice((*Group)(unsafe.Pointer(&dst[0])), len(src)), (*[256]Group)(unsafe.Pointer(&table[0]))
	for i, code := range src {
		groups[i] = byCode[code]
	}
}

// Number is a type whose slices As can reinterpret.
type Number interface {
	~int8 | ~uint8 | ~int16 | ~uint16 | ~int32 | ~uint32 | ~int64 | ~uint64 |
		~float32 | ~float64 | ~complex64 | ~complex128
}

// As views the memory of s as a slice of another number type. ChirpDB runs on
// little-endian machines only, so this is also the stored form.
func As[To, From Number](s []From) []To {
	var from From
	var to To
	n := uintptr(len(s)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if n == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(s))), n)
}
