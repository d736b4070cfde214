package certs

import (
	"crypto/tls"
	"os"
)

// TrialDir, if set, has the lab and the benchmark use TLS, with the certificates there: admin, client, and one for each node.
var TrialDir = os.Getenv("LAB_CERTS")

// Trial returns a role's configuration, or nil without TrialDir.
func Trial(role Role, protocols ...string) *tls.Config {
	if TrialDir == "" {
		return nil
	}
	credentials, err := Load(In(TrialDir, string(role)), role)
	if err != nil {
		panic(err)
	}
	config := credentials.Dialer()
	config.NextProtos = protocols
	return config
}

// TrialScheme is that of the admin port.
func TrialScheme() string {
	if TrialDir == "" {
		return "http://"
	}
	return "https://"
}
