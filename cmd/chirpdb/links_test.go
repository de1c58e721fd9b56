package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestTheManualHasNoDeadLinksOrConflictMarkers(t *testing.T) {
	var (
		tree        = os.DirFS("../..")
		link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
		heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
		notInAnchor = regexp.MustCompile(`[^a-z0-9 _-]`)
		marker      = regexp.MustCompile(`(?m)^(<{7}|>{7}) `)
	)
	pages, _ := fs.Glob(tree, "docs/*.md") // the pattern is sound
	pages = append(pages, "README.md", "CHANGELOG.md", "CONTRIBUTING.md")
	texts, anchors := map[string]string{}, map[string]bool{}
	for _, page := range pages {
		text, err := fs.ReadFile(tree, page)
		if err != nil {
			t.Fatal(err)
		}
		texts[page] = string(text)
		for _, h := range heading.FindAllStringSubmatch(texts[page], -1) {
			anchors[page+"#"+strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")] = true
		}
	}
	for page, text := range texts {
		if marker.MatchString(text) {
			t.Errorf("%s has a merge's conflict markers", page)
		}
		for _, l := range link.FindAllStringSubmatch(text, -1) {
			target, anchor := page, l[2]
			if l[1] != "" {
				target = path.Join(path.Dir(page), l[1])
			}
			_, inManual := texts[target]
			if _, err := fs.Stat(tree, target); err != nil || inManual && anchor != "" && !anchors[target+"#"+anchor] {
				t.Errorf("%s links to %s#%s, which is not there", page, target, anchor)
			}
		}
	}
}
