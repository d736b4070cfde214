package certs

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// Holder returns the name in the other side's verified certificate, and whether that is an admin's or a node's.
func Holder(state *tls.ConnectionState) (name string, operator bool) {
	if len(state.VerifiedChains) == 0 {
		return "", false
	}
	leaf := state.VerifiedChains[0][0]
	role := roleOf(leaf)
	return leaf.Subject.CommonName, role == Admin || role == Node
}

// roleOf returns "" unless exactly one of the subject's organizational units is a role. An authority may add others.
func roleOf(certificate *x509.Certificate) (role Role) {
	for _, unit := range certificate.Subject.OrganizationalUnit {
		if slices.Contains(allRoles, Role(unit)) {
			if role != "" {
				return ""
			}
			role = Role(unit)
		}
	}
	return role
}
