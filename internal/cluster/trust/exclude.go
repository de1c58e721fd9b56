package trust

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// These are the name constraints of RFC 5280, section 4.2.1.10, as far as they exclude subjects.
type (
	nameConstraints struct {
		Excluded []subtree `asn1:"tag:1"`
	}
	// subtree is every subject that starts with Base.
	subtree struct {
		Base pkix.RDNSequence `asn1:"explicit,tag:4"`
	}
)

var nameConstraintsOID = asn1.ObjectIdentifier{2, 5, 29, 30}

// Excluding returns a certificate of the nodes' authority that does not vouch for withdrawn certificates. It is for clients
// that use OpenSSL and know nothing else of ChirpDB, such as psql and asyncpg. Go ignores such exclusions.
func (a Authority) Excluding(withdrawn Withdrawn) ([]byte, error) {
	var constraints nameConstraints
	exclude := func(node int, generation string) {
		subject := pkix.Name{CommonName: NodeName(node), SerialNumber: generation}
		constraints.Excluded = append(constraints.Excluded, subtree{subject.ToRDNSequence()})
	}
	for _, node := range slices.Sorted(maps.Keys(withdrawn)) {
		if withdrawn[node] == Forever {
			exclude(node, "")
			continue
		}
		for generation := range withdrawn[node] {
			exclude(node, strconv.Itoa(generation))
		}
	}
	if constraints.Excluded == nil {
		return a.Cert, nil
	}
	signer, err := tls.X509KeyPair(a.Cert, a.Key)
	if err != nil {
		return nil, fmt.Errorf("reading the authority: %w", err)
	}
	value, err := asn1.Marshal(constraints)
	if err != nil {
		return nil, err
	}
	cert := signer.Leaf
	cert.ExtraExtensions = []pkix.Extension{{Id: nameConstraintsOID, Value: value}} // if it were critical, Go would refuse every node
	der, err := x509.CreateCertificate(rand.Reader, cert, cert, cert.PublicKey, signer.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}
