package admin

import "crypto/tls"

// selfTLS lets a process dial itself at an address, such as 0.0.0.0, that is not in its certificate.
func selfTLS(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	if leaf := config.Certificates[0].Leaf; len(leaf.DNSNames) > 0 {
		config.ServerName = leaf.DNSNames[0]
	} else if len(leaf.IPAddresses) > 0 {
		config.ServerName = leaf.IPAddresses[0].String()
	}
	return config
}
