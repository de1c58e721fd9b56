package format

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// This file writes the parts of FITS that PSRFITS needs: headers and binary tables.

const fitsBlock = 2880

// fitsPadding returns the zeros that follow some bytes of data.
func fitsPadding(bytes int64) []byte { return make([]byte, (fitsBlock-bytes%fitsBlock)%fitsBlock) }

// fitsText keeps to the characters that FITS allows.
func fitsText(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r < ' ':
			return ' '
		case r > '~':
			return '?'
		}
		return r
	}, text)
}

// fitsHeader returns a header, given its keys and their values in turn.
func fitsHeader(pairs ...any) []byte {
	var header []byte
	for i := 0; i < len(pairs); i += 2 {
		header = fmt.Appendf(header, "%-8s= %-70s", pairs[i], fitsValue(pairs[i+1]))
	}
	header = append(header, "END"...)
	return append(header, strings.Repeat(" ", len(fitsPadding(int64(len(header)))))...)
}

func fitsValue(value any) string {
	const room = 68
	switch v := value.(type) {
	case string:
		v = clip(fitsText(v), room)
		for len(v)+strings.Count(v, "'") > room {
			v = v[:len(v)-1]
		}
		return fmt.Sprintf("'%-8s'", strings.ReplaceAll(v, "'", "''"))
	case bool:
		value = strings.ToUpper(strconv.FormatBool(v)[:1])
	case float64:
		text := strconv.FormatFloat(v, 'G', -1, 64)
		if digits, exponent, found := strings.Cut(text, "E"); !strings.Contains(digits, ".") {
			if text = digits + ".0"; found {
				text += "E" + exponent
			}
		}
		value = text
	}
	return fmt.Sprintf("%20v", value)
}

// fitsColumn is a column of count values, of the type A, B, I, J, E or D.
type fitsColumn struct {
	name  string
	count int64
	form  byte
	unit  string
	shape string // TDIM, if the values are not a plain list
}

func (c fitsColumn) bytes() int64 {
	return c.count * map[byte]int64{'A': 1, 'B': 1, 'I': 2, 'J': 4, 'E': 4, 'D': 8}[c.form]
}

func fitsRowBytes(columns []fitsColumn) (bytes int64) {
	for _, c := range columns {
		bytes += c.bytes()
	}
	return bytes
}

// fitsTableHeader returns the header of a binary table, with some further keys and values.
func fitsTableHeader(name string, columns []fitsColumn, rows int64, more ...any) []byte {
	pairs := []any{"XTENSION", "BINTABLE", "BITPIX", 8, "NAXIS", 2, "NAXIS1", fitsRowBytes(columns), "NAXIS2", rows,
		"PCOUNT", 0, "GCOUNT", 1, "TFIELDS", len(columns), "EXTNAME", name}
	for i, c := range columns {
		n := strconv.Itoa(i + 1)
		pairs = append(pairs, "TTYPE"+n, c.name, "TFORM"+n, fmt.Sprintf("%d%c", c.count, c.form))
		if c.unit != "" {
			pairs = append(pairs, "TUNIT"+n, c.unit)
		}
		if c.shape != "" {
			pairs = append(pairs, "TDIM"+n, c.shape)
		}
	}
	return fitsHeader(append(pairs, more...)...)
}

// fitsTable returns a small table. Each row has its columns' names and values in turn: strings,
// int16, int32, float64 or []float64. A column is as wide as its longest value.
func fitsTable(name string, rows ...[]any) []byte {
	columns := make([]fitsColumn, len(rows[0])/2)
	for _, row := range rows {
		for i := range columns {
			count, form := 1, byte('D')
			switch v := row[2*i+1].(type) {
			case string:
				count, form = max(1, len(v)), 'A'
			case []float64:
				count = len(v)
			case int16:
				form = 'I'
			case int32:
				form = 'J'
			}
			columns[i] = fitsColumn{name: fmt.Sprint(row[2*i]), count: max(columns[i].count, int64(count)), form: form}
		}
	}
	table := fitsTableHeader(name, columns, int64(len(rows)))
	for _, row := range rows {
		for i, c := range columns {
			cell := make([]byte, c.bytes())
			if text, ok := row[2*i+1].(string); ok {
				copy(cell, fitsText(text))
			} else {
				_, _ = binary.Encode(cell, binary.BigEndian, row[2*i+1]) // the cell has room
			}
			table = append(table, cell...)
		}
	}
	return append(table, fitsPadding(int64(len(table)))...)
}

// fitsTextTable returns a table with a row for each line of a text.
func fitsTextTable(name, column, text string) []byte {
	var rows [][]any
	for line := range strings.Lines(strings.TrimPrefix(text, "\ufeff")) {
		rows = append(rows, []any{column, strings.TrimRight(line, "\r\n")})
	}
	return fitsTable(name, rows...)
}

func putFloat32(dst []byte, i int64, v float32) {
	binary.BigEndian.PutUint32(dst[4*i:], math.Float32bits(v))
}

func putFloat64(dst []byte, i int64, v float64) {
	binary.BigEndian.PutUint64(dst[8*i:], math.Float64bits(v))
}
