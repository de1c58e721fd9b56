package plot

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"testing"
)

func TestAnSVGIsValidXMLWhateverItsTitle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "figure.svg")
	f := &Figure{Title: "Vela\x01 <&>", Caption: "\x1b[0m\uffff\xff"}
	f.add(50, 50, 200, 200, "x", "y").Title.Text = "\x02"
	if err := f.Save(path); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = xml.Unmarshal(text, new(struct{}))
	}
	if err != nil {
		t.Error(err)
	}
}
