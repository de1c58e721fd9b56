package node

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/list"
)

// A request is checked against what its route takes before any handler runs. What is misspelt, repeated or
// unreadable must not quietly take its default, which for a purge is every version.

// maxRequest bounds a JSON request. The largest carry a polyco file.
const maxRequest = 1 << 20

// body stands among a route's parameters if it takes a body.
const body = "a body"

// Some routes take these, and every route takes those that make a call safe to repeat.
var (
	boxParameters    = []string{"name", "held", "stream", "streams", "from", "to", "stride", "offset", "run"}
	whereParameters  = append(slices.Sorted(maps.Keys(new(api.Where).Fields())), "header")
	repeatParameters = []string{"revision", "request"}
)

// form is what a parameter's value must be.
type form struct {
	described string
	parse     func(string) (any, error)
}

var (
	aNumber = numberFrom("a whole number", math.MinInt64)
	aCount  = numberFrom("a whole number from 0", 0)
	aCRC    = form{"a CRC-32 in decimal", func(text string) (any, error) {
		n, err := strconv.ParseUint(text, 10, 32)
		return new(uint32(n)), err
	}}
	aFlag = form{"true or false", func(text string) (any, error) { return strconv.ParseBool(text) }}
)

// forms has the parameters that are not plain text. A name has one form in every route.
var forms = map[string]form{
	"stream": aNumber, "streams": aNumber, "from": aNumber, "samples": aNumber, "to": aNumber, "stride": aNumber, "offset": aNumber, "run": aNumber,
	"limit": aCount, "skip": aCount, "index": aCount, "segment": aCount, "revision": aCount,
	"versions": aFlag, "trash": aFlag, "survives": aFlag, "purge": aFlag, "held": aFlag, "apart": aFlag, "alternate": aFlag, "whole": aFlag,
	"active": aFlag, "accept_loss": aFlag, "again": aFlag, "crc32": aCRC, "line_crc32": aCRC,
	"through":     numberFrom("the number of a version, from 1", 1),
	"created":     {"a time as in RFC 3339", func(text string) (any, error) { return time.Parse(time.RFC3339, text) }},
	"wait":        {"a number of seconds", parseSeconds},
	"on_segments": {"a list of segments' numbers", parseSegments},
}

func numberFrom(described string, least int64) form {
	return form{described, func(text string) (any, error) {
		n, err := strconv.ParseInt(text, 10, 64)
		if err == nil && n < least {
			err = strconv.ErrRange
		}
		return n, err
	}}
}

func parseSeconds(text string) (any, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err == nil && math.IsNaN(seconds) {
		err = strconv.ErrSyntax
	}
	return time.Duration(max(0, min(seconds, maxWait.Seconds())) * float64(time.Second)), err
}

func parseSegments(text string) (any, error) {
	items, err := list.Split(text)
	var segments []int
	for _, item := range items {
		n, err := strconv.Atoi(item)
		if segments = append(segments, n); err != nil {
			return nil, err
		}
	}
	return segments, err
}

// read takes in the query of a request whose route takes some parameters. It refuses anything else that the request has.
func (c *call) read(takes []string) (err error) {
	if c.query, err = url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return errs.Invalid.Errorf("reading the query: %w", err)
	}
	c.parsed = map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(c.query)) {
		values := c.query[name]
		switch form, typed := forms[name]; {
		case name == body || !slices.Contains(takes, name) && !slices.Contains(repeatParameters, name):
			return errs.Invalid.Errorf("%s has no parameter %.40q: it takes %s", c.r.Pattern, name, listed(takes))
		case len(values) > 1 && name != "header":
			return errs.Invalid.Errorf("the parameter %s is given %d times: give it once", name, len(values))
		case typed:
			if c.parsed[name], err = form.parse(values[0]); err != nil {
				return errs.Invalid.Errorf("%s cannot be %.40q: give %s, or leave it out", name, values[0], form.described)
			}
		}
	}
	if slices.Contains(takes, body) || c.r.Body == http.NoBody {
		return nil
	}
	text, err := io.ReadAll(io.LimitReader(c.body(), maxRequest))
	if said := string(bytes.Join(bytes.Fields(text), nil)); err == nil && said != "" && said != "{}" && said != "null" {
		return errs.Invalid.Errorf("%s has no body: in its query it takes %s", c.r.Pattern, listed(takes))
	}
	return err
}

func listed(takes []string) string {
	if len(takes) == 0 {
		return "nothing"
	}
	return strings.Join(takes, ", ")
}

// param returns a parameter that has a form, or else fallback.
func param[T any](c *call, name string, fallback T) T {
	if value, given := c.parsed[name]; given {
		return value.(T)
	}
	return fallback
}

func (c *call) number(name string, fallback int64) int64 { return param(c, name, fallback) }

func (c *call) flag(name string) bool { return param(c, name, false) }

func (c *call) decode(v any) error {
	text, err := io.ReadAll(io.LimitReader(c.body(), maxRequest+1))
	if err != nil {
		return err
	}
	if len(text) > maxRequest {
		return errs.Invalid.Errorf("the request is longer than the limit of %d bytes", maxRequest)
	}
	return decodeStrictly(text, v)
}

// decodeStrictly refuses unknown and repeated fields, and anything after the one value.
func decodeStrictly(text []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return errs.Invalid.Errorf("the request is not the JSON that this call takes: %w", err)
	}
	if rest := bytes.TrimSpace(text[decoder.InputOffset():]); len(rest) > 0 {
		return errs.Invalid.Errorf("the request goes on after its JSON, with %.20q: send one object", rest)
	}
	if key, found := repeatedKey(text); found {
		return errs.Invalid.Errorf("the field %.40q is given twice: give it once", key)
	}
	return nil
}

// repeatedKey finds a key that comes twice in one object of some valid JSON. Like the decoder, it ignores
// case, except in a signal's header. The decoder's own tokens would take longer than decoding a batch's gaps.
func repeatedKey(text []byte) (string, bool) {
	type place struct {
		object int
		key    string
	}
	var objects []int // where each open one starts, or minus that for a header
	var quoted []byte // the last string
	var key string
	seen := map[place]bool{}
	for at := 0; at < len(text); at++ {
		switch text[at] {
		case '"':
			start := at
			for at++; text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
			quoted = text[start : at+1]
		case '{':
			if objects = append(objects, at); key == "header" {
				objects[len(objects)-1] = -at
			}
		case '}':
			objects = objects[:len(objects)-1]
		case ':':
			if key = string(quoted[1 : len(quoted)-1]); strings.Contains(key, `\`) {
				_ = json.Unmarshal(quoted, &key) // it is valid
			}
			object := objects[len(objects)-1]
			if object >= 0 {
				key = strings.ToLower(key)
			}
			if seen[place{object, key}] {
				return key, true
			}
			seen[place{object, key}] = true
		}
	}
	return "", false
}
