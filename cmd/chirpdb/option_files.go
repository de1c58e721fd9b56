package main

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// optionFiles reads the files that a job's options name. It reads each once, so all of a set's jobs get the same text, even from a pipe.
type optionFiles struct {
	texts     map[string]string         // by path
	described map[string]*client.Signal // the inputs that are known so far
}

// pathsIn returns the fields of a request that hold a file's path.
func pathsIn(r *client.JobRequest) (paths []*string) {
	for _, o := range r.Options() {
		for _, field := range r.Fields(o) {
			if path, _ := field.(*string); o.As == api.AsFile && *path != "" {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// readOptionFiles reads the files that are the same for every input.
func readOptionFiles(r client.JobRequest) (*optionFiles, error) {
	files := &optionFiles{texts: map[string]string{}, described: map[string]*client.Signal{}}
	for _, path := range pathsIn(&r) {
		if strings.Contains(*path, api.SourceName) {
			continue
		} else if _, err := files.read(*path); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// requestFor returns the request for one input, with each file's text in place of its path.
func (f *optionFiles) requestFor(ctx context.Context, c *client.Client, r client.JobRequest, input string) (_ client.JobRequest, err error) {
	r.Input, r.OtherPulsars = input, slices.Clone(r.OtherPulsars)
	for _, field := range pathsIn(&r) {
		if strings.Contains(*field, api.SourceName) && f.described[input] == nil {
			info, err := c.Info(ctx, input)
			if err != nil {
				return r, err
			}
			f.described[input] = &info.Signal
		}
		if *field, err = api.ExpandSource(*field, f.described[input]); err == nil {
			*field, err = f.read(*field)
		}
		if err != nil {
			return r, err
		}
	}
	return r, nil
}

func (f *optionFiles) read(path string) (string, error) {
	if text, known := f.texts[path]; known {
		return text, nil
	}
	text, err := readOptionFile(path)
	if err == nil {
		f.texts[path] = text
	}
	return text, err
}

func readOptionFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, polyco.MaxBytes+1))
	if err == nil && (len(text) == 0 || len(text) > polyco.MaxBytes) {
		err = errs.Invalid.Errorf("%s is empty or over %s: give a file for just this observation", path, sizeText(polyco.MaxBytes))
	}
	return string(text), err
}
