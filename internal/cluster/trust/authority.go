// Package trust makes and checks the certificates by which nodes and users
// prove who they are.
//
// A cluster has two authorities. One signs nodes and the other users, so that
// a port which trusts only the first, such as the catalog's, is closed to
// every user.
package trust

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strconv"
	"time"
)

// AnyNode is a name in every node's certificate. Clients, for whom any node
// will do, check it instead of an address.
const AnyNode = "node.chirpdb"

// NodeName is the subject of one node's certificates.
func NodeName(node int) string { return fmt.Sprintf("%d.%s", node, AnyNode) }

// Pair is a certificate and its private key, both in PEM.
type Pair struct{ Cert, Key []byte }

// Authority is a pair that signs others.
type Authority Pair

// NewAuthority makes a self-signed authority.
func NewAuthority(name string) (Authority, error) {
	pair, err := issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	return Authority(pair), err
}

// IssueNode makes a node's pair. Its generation rises each time the node is replaced.
// The hosts are for tools that check the name they dialled, such as psql.
func (a Authority) IssueNode(node, generation int, hosts ...string) (Pair, error) {
	cert := &x509.Certificate{
		Subject:     pkix.Name{CommonName: NodeName(node), SerialNumber: strconv.Itoa(generation)},
		DNSNames:    []string{generationName(node, generation), AnyNode},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, host)
		}
	}
	return issue(cert, &a)
}

// IssueUser makes a user's pair.
func (a Authority) IssueUser(name string) (Pair, error) {
	return issue(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, &a)
}

// issue signs cert with the authority, or with its own key if there is none.
func issue(cert *x509.Certificate, by *Authority) (Pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Pair{}, err
	}
	signer := tls.Certificate{Leaf: cert, PrivateKey: key}
	if by != nil {
		if signer, err = tls.X509KeyPair(by.Cert, by.Key); err != nil {
			return Pair{}, fmt.Errorf("reading the authority: %w", err)
		}
	}
	// Access ends by withdrawal, not by expiry, which would stop a cluster on a date that nobody remembers,
	// or whenever a clock is far out. The last date is RFC 5280's for a certificate that does not expire.
	cert.NotBefore, cert.NotAfter = time.Unix(0, 0), time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
	cert.BasicConstraintsValid = true
	certDER, err := x509.CreateCertificate(rand.Reader, cert, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return Pair{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return Pair{
		Cert: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		Key:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}
