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

// These are the name constraints of RFC 5280, section 4.2.1.10, as far as they exclude names.
type (
	nameConstraints struct {
		Excluded []subtree `asn1:"tag:1"`
	}
	// subtree has one of its fields. It is a domain, or every subject that starts with Subject.
	subtree struct {
		Domain  string           `asn1:"optional,ia5,tag:2"`
		Subject pkix.RDNSequence `asn1:"optional,explicit,tag:4"`
	}
)

var nameConstraintsOID = asn1.ObjectIdentifier{2, 5, 29, 30}

// Excluding returns a certificate of the nodes' authority that does not vouch for withdrawn certificates. It is for clients that
// know nothing else of ChirpDB. OpenSSL obeys its exclusions of subjects and of domains, and Go only those of domains.
//
// A replaced node may still have the name of its first generation: see generationName. So that name is excluded
// only if the node has given it up, as is shown by a dated generation or by its certificate in issued, in PEM.
func (a Authority) Excluding(withdrawn Withdrawn, issued map[int][]byte) ([]byte, error) {
	var constraints nameConstraints
	for _, node := range slices.Sorted(maps.Keys(withdrawn)) {
		good := withdrawn[node]
		domains := domainsBefore(node, good)
		if good >= firstDated || hasOwnName(issued[node], node, good) {
			domains = append(domains, NodeName(node))
		} else {
			for generation := range good {
				subject := pkix.Name{CommonName: NodeName(node), SerialNumber: strconv.Itoa(generation)}
				constraints.Excluded = append(constraints.Excluded, subtree{Subject: subject.ToRDNSequence()})
			}
		}
		for _, domain := range domains {
			constraints.Excluded = append(constraints.Excluded, subtree{Domain: domain})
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

// hasOwnName reports whether a certificate is of one of a node's generations from 1 to latest, and has that generation's name.
// Every later one then has its own too.
func hasOwnName(certPEM []byte, node, latest int) bool {
	block, _ := pem.Decode(certPEM)
	if block == nil {
		return false
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return false
	}
	generation := peerOf(cert).generation
	return generation > 0 && generation <= latest && slices.Contains(cert.DNSNames, generationName(node, generation))
}
