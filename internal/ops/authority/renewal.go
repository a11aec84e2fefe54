package authority

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

// CheckRenewal says what would be lost, if anything, were the authority in authorityDir to issue
// id's certificate for hosts into dir. It writes nothing.
func CheckRenewal(dir, authorityDir string, id security.Identity, hosts []string) error {
	if !missing(filepath.Join(dir, authorityKeyFile)) {
		return nil // Issue refuses it.
	}
	old := certificateIn(dir)
	if holder := security.IdentityIn(old); !missing(filepath.Join(dir, tlsfolder.KeyFile)) && *holder.URI() != *id.URI() {
		return fmt.Errorf("%s holds the key of %s", dir, holder)
	}
	if len(hosts) == 0 && security.Serves(old) {
		return fmt.Errorf("%s holds a certificate for --hosts %s, and one without them cannot be used to listen", dir, strings.Join(security.Hosts(old), ","))
	}
	if lost := slices.DeleteFunc(security.Hosts(old), func(had string) bool { return hasHost(hosts, had) }); len(lost) > 0 {
		return fmt.Errorf("%s holds a certificate for %s, which --hosts leaves out", dir, strings.Join(lost, ","))
	}
	trustedPath := filepath.Join(dir, tlsfolder.AuthorityFile)
	// A file that cannot be read names no authority.
	trusted, _ := readCertificates(trustedPath)
	signers, _ := readCertificates(filepath.Join(authorityDir, tlsfolder.AuthorityFile))
	isTrusted := func(signer []byte) bool {
		return slices.ContainsFunc(trusted, func(der []byte) bool { return bytes.Equal(der, signer) })
	}
	if !missing(trustedPath) && !slices.ContainsFunc(signers, isTrusted) {
		return fmt.Errorf("%s does not trust the authority that --ca names, %s, so its holder would be shut out", trustedPath, authorityDir)
	}
	return nil
}

func hasHost(hosts []string, wanted string) bool {
	ip := net.ParseIP(wanted)
	return slices.ContainsFunc(hosts, func(host string) bool {
		return strings.EqualFold(host, wanted) || ip != nil && ip.Equal(net.ParseIP(host))
	})
}

// certificateIn returns an empty certificate for a folder without one.
func certificateIn(dir string) *x509.Certificate {
	if certificate, err := ReadCertificate(dir); err == nil {
		return certificate
	}
	return new(x509.Certificate)
}

// ReadCertificate returns the holder's own certificate in a TLS folder. It needs no key.
func ReadCertificate(dir string) (*x509.Certificate, error) {
	path := filepath.Join(dir, tlsfolder.CertificateFile)
	chain, err := readCertificates(path)
	if len(chain) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s holds no PEM certificate", path))
	}
	return x509.ParseCertificate(chain[0])
}
