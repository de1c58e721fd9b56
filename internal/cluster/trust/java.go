package trust

import (
	"encoding/asn1"
	"encoding/pem"
)

// These are the parts of RFC 2315 that make a message with certificates, and no content or signer.
type (
	pkcs7 struct {
		Type   asn1.ObjectIdentifier
		Signed signedData `asn1:"explicit,tag:0"`
	}
	signedData struct {
		Version      int
		Digests      []asn1.RawValue `asn1:"set"`
		Content      struct{ Type asn1.ObjectIdentifier }
		Certificates []asn1.RawValue `asn1:"tag:0"`
		Signers      []asn1.RawValue `asn1:"set"`
	}
)

// onlyForJava returns some certificates as one PEM block of PKCS #7. Java reads no
// further in a file that begins with such a block, and OpenSSL and Go pass over it.
func onlyForJava(certsPEM [][]byte) ([]byte, error) {
	message := pkcs7{Type: asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 7, 2}, Signed: signedData{Version: 1}}
	message.Signed.Content.Type = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 7, 1}
	for _, cert := range certsPEM {
		message.Signed.Certificates = append(message.Signed.Certificates, asn1.RawValue{FullBytes: parse(cert).Raw})
	}
	der, err := asn1.Marshal(message)
	return pem.EncodeToMemory(&pem.Block{Type: "PKCS7", Bytes: der}), err
}
