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

// Excluding returns, in PEM, certificates that vouch for the nodes but not for those that are withdrawn. They are for clients that
// know nothing else of ChirpDB. known has some certificates of each node, in PEM, the likeliest to be in use first.
//
// Java obeys no constraint on an authority that it trusts. So it is given no authority, but the nodes' own certificates.
func (a Authority) Excluding(withdrawn Withdrawn, known map[int][][]byte) ([]byte, error) {
	if len(withdrawn) == 0 {
		return a.Cert, nil
	}
	var good [][]byte
	for _, node := range slices.Sorted(maps.Keys(known)) {
		for _, cert := range known[node] {
			if a.signed(cert, node) && GenerationOf(cert) >= withdrawn[node] {
				good = append(good, cert)
			}
		}
	}
	javas, err := onlyForJava(good)
	if err != nil {
		return nil, err
	}
	others, err := a.excludingByName(withdrawn, known)
	return slices.Concat(javas, others), err
}

// excludingByName is Excluding for OpenSSL, which obeys exclusions of subjects and of domains, and for Go, which obeys only those of domains.
//
// A replaced node may still have the name of its first generation: see generationName. Go then believes it only if its certificate is known.
func (a Authority) excludingByName(withdrawn Withdrawn, known map[int][][]byte) ([]byte, error) {
	var domains, subjects, sharedNames []subtree
	var sharers []byte
	for _, node := range slices.Sorted(maps.Keys(withdrawn)) {
		good, first := withdrawn[node], subtree{Domain: NodeName(node)}
		for _, domain := range domainsBefore(node, good) {
			domains = append(domains, subtree{Domain: domain})
		}
		if good >= firstDated || slices.ContainsFunc(known[node], func(cert []byte) bool { return hasOwnName(cert, node, good) }) {
			domains = append(domains, first)
			continue
		}
		for generation := range good {
			subject := pkix.Name{CommonName: NodeName(node), SerialNumber: strconv.Itoa(generation)}
			subjects = append(subjects, subtree{Subject: subject.ToRDNSequence()})
		}
		sharedNames = append(sharedNames, first)
		i := slices.IndexFunc(known[node], func(cert []byte) bool { return GenerationOf(cert) == good })
		if i >= 0 && a.signed(known[node][i], node) {
			sharers = append(sharers, Encode(parse(known[node][i]))...)
		}
	}
	if sharedNames == nil {
		return a.constrained(slices.Concat(domains, subjects), forAll)
	}
	// Go can't part a node from the machines whose name it shares. So its authority excludes that name, and
	// it is given the node's own certificate, which it accepts with no authority. OpenSSL would not.
	openSSLs, err := a.constrained(slices.Concat(domains, subjects), notForGo)
	if err != nil {
		return nil, err
	}
	gos, err := a.constrained(slices.Concat(domains, sharedNames), notForOpenSSL)
	return slices.Concat(openSSLs, gos, sharers), err
}

// audience says which clients use a certificate of the authority.
type audience int

const (
	forAll audience = iota
	// notForGo marks the constraints critical. Go passes over such a certificate if they exclude a subject.
	notForGo
	// notForOpenSSL has another key identifier than nodes' certificates name. OpenSSL requires a match, and Go only prefers one.
	notForOpenSSL
)

// constrained returns a certificate of the authority, in PEM, that excludes some names.
func (a Authority) constrained(excluded []subtree, readers audience) ([]byte, error) {
	signer, err := tls.X509KeyPair(a.Cert, a.Key)
	if err != nil {
		return nil, fmt.Errorf("reading the authority: %w", err)
	}
	value, err := asn1.Marshal(nameConstraints{excluded})
	if err != nil {
		return nil, err
	}
	cert := signer.Leaf
	cert.ExtraExtensions = []pkix.Extension{{Id: nameConstraintsOID, Critical: readers == notForGo, Value: value}}
	if readers == notForOpenSSL {
		cert.SerialNumber, cert.SubjectKeyId = nil, append(slices.Clip(cert.SubjectKeyId), 0)
	}
	der, err := x509.CreateCertificate(rand.Reader, cert, cert, cert.PublicKey, signer.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}

// signed reports whether a certificate is one that the authority made for a node.
func (a Authority) signed(certPEM []byte, node int) bool {
	cert, authority := parse(certPEM), parse(a.Cert)
	return cert != nil && authority != nil && cert.Subject.CommonName == NodeName(node) && cert.CheckSignatureFrom(authority) == nil
}

// Encode returns a certificate in PEM.
func Encode(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

// GenerationOf returns the generation of a node's certificate in PEM, or 0 if it is not one.
func GenerationOf(certPEM []byte) int {
	if cert := parse(certPEM); cert != nil {
		return peerOf(cert).generation
	}
	return 0
}

// hasOwnName reports whether a certificate is of one of a node's generations from 1 to latest, and has that generation's name.
// Every later one then has its own too.
func hasOwnName(certPEM []byte, node, latest int) bool {
	generation := GenerationOf(certPEM)
	return generation > 0 && generation <= latest && slices.Contains(parse(certPEM).DNSNames, generationName(node, generation))
}

// parse returns nil if the text is not a certificate.
func parse(certPEM []byte) *x509.Certificate {
	block, _ := pem.Decode(certPEM)
	if block == nil {
		return nil
	}
	cert, _ := x509.ParseCertificate(block.Bytes) // it is nil on an error
	return cert
}
