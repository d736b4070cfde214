package certs

import "crypto/tls"

// Holder returns the name in the other side's verified certificate, and whether that is an admin's or a node's.
func Holder(state *tls.ConnectionState) (name string, operator bool) {
	if len(state.VerifiedChains) == 0 {
		return "", false
	}
	subject := &state.VerifiedChains[0][0].Subject
	units := subject.OrganizationalUnit
	return subject.CommonName, len(units) == 1 && (Role(units[0]) == Admin || Role(units[0]) == Node)
}
