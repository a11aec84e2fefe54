package authority

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

// CheckRenewal says what would be lost, if anything, were the authority in authorityDir to issue
// id's certificate into dir. It writes nothing.
func CheckRenewal(dir, authorityDir string, id security.Identity) error {
	if !missing(filepath.Join(dir, authorityKeyFile)) {
		return nil // Issue refuses it.
	}
	if holder := holderOf(dir); !missing(filepath.Join(dir, tlsfolder.KeyFile)) && *holder.URI() != *id.URI() {
		return fmt.Errorf("%s holds the key of %s", dir, holder)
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

// holderOf returns the zero Identity for a folder without a certificate of Quarry's.
func holderOf(dir string) security.Identity {
	chain, err := readCertificates(filepath.Join(dir, tlsfolder.CertificateFile))
	if err != nil || len(chain) == 0 {
		return security.Identity{}
	}
	certificate, err := x509.ParseCertificate(chain[0])
	if err != nil {
		return security.Identity{}
	}
	return security.IdentityIn(certificate)
}
