package host

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// checksumField begins the last field of a checked file, which is a JSON object. The field sums up the text before it.
const checksumField = ",\n  \"checksum\": "

func withChecksum(body []byte) []byte {
	return fmt.Appendf(nil, "%s%s%d\n}", body, checksumField, crc32.ChecksumIEEE(body))
}

// checkedJSON returns the text of a checked file, given a struct.
func checkedJSON(v any) ([]byte, error) {
	text, err := json.MarshalIndent(v, "", "  ")
	return withChecksum(bytes.TrimSuffix(text, []byte("\n}"))), err
}

// readChecked decodes such a file. Those of release 0.3.0.dev0 and before have no checksum.
func readChecked(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if body, _, checked := bytes.Cut(text, []byte(checksumField)); checked && !bytes.Equal(withChecksum(body), text) {
		return errs.Corrupt.Errorf("%s does not match its checksum", path)
	}
	return json.Unmarshal(text, v)
}
