package config

import (
	"net/netip"
	"regexp"
	"strings"

	"golang.org/x/net/idna"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

var (
	// asciiNames maps a name as a resolver does, but allows the underscores that containers' names have.
	asciiNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false), idna.VerifyDNSLength(true))
	dnsName    = regexp.MustCompile(`^\w[\w-]*(\.\w[\w-]*)*$`)
	// endsInNumber matches such hosts as 10.1 and 010.0.0.1, which C's resolver reads as addresses, and Go's as names.
	endsInNumber = regexp.MustCompile(`(^|\.)(\d+|0x[\da-f]*)$`)
)

// canonicalHost returns the spelling of a host that every client can both dial and find in a certificate.
func canonicalHost(host string) (string, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		if plain := ip.Unmap(); ip.Zone() == "" && !plain.IsUnspecified() && !plain.IsMulticast() {
			return plain.String(), nil
		}
		return "", errs.Invalid.Errorf("%s does not mean the same machine everywhere: give the address at which the others reach it", host)
	}
	name, err := asciiNames.ToASCII(strings.TrimSuffix(host, "."))
	if err != nil || !dnsName.MatchString(name) || endsInNumber.MatchString(name) {
		return "", errs.Invalid.Errorf("%q is neither a host's name nor an IP address in its usual form", host)
	}
	return name, nil
}
