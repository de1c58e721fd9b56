package format

import (
	"bytes"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// A codec recognises a format from a file's first bytes. Its open function sets
// the recording's Meta, but for Samples.
type codec struct {
	name    string
	source  api.SourceFormat
	matches func(*input) (bool, error)
	open    func(*Recording) (sampleReader, error)
}

// codecs is ordered from the surest signature to the weakest.
var codecs = []codec{
	{"NumPy", api.Array, isNPY, openNPY},
	{"GUPPI RAW", api.GUPPI, isGUPPI, openGUPPI},
	{"PSRDADA", api.DADA, isDADA, openDADA},
	{"VDIF", api.VDIF, isVDIF, openVDIF},
}

// foreign lists the signatures of files that are often mistaken for voltages.
var foreign = map[string]string{
	"\x0c\x00\x00\x00HEADER_START": "a SIGPROC file of detected power, not voltages; ingest the baseband recording instead",
	"SIMPLE  =":                    "a FITS file, not a baseband recording; ingest the raw voltages instead",
	"\x1f\x8b\x08":                 "compressed with gzip; pipe it in with zcat FILE | chirpdb ingest NAME -",
	"PK\x03\x04":                   "a zip or .npz archive; unpack it first",
}

// identify returns the codec for a file, or says what else the file is.
func identify(in *input) (codec, error) {
	head, err := in.head(16)
	if err != nil {
		return codec{}, err
	}
	if len(head) == 0 {
		return codec{}, in.errorf("the file is empty")
	}
	for magic, what := range foreign {
		if bytes.HasPrefix(head, []byte(magic)) {
			return codec{}, in.errorf("this is %s", what)
		}
	}
	for _, c := range codecs {
		if found, err := c.matches(in); found || err != nil {
			return c, err
		}
	}
	return codec{}, in.errorf("not a recognised format; give a PSRDADA, GUPPI RAW, VDIF or NumPy .npy file")
}
