package authority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/tlsfolder"
)

// A key and its certificate are two files, which cannot be replaced together. So they are written in
// an order in which every step leaves the folder as usable as it was.

// pendingFile is a new authority's certificate, until its key has been written.
const pendingFile = tlsfolder.AuthorityFile + ".new"

// writeFile is a variable so that a test can fail each step.
var writeFile = disk.WriteFile

// locked creates dir, and calls write while no other process writes there.
func locked(dir string, write func() error) error {
	if err := disk.MakeDir(dir); err != nil {
		return err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return err
	}
	// A command that was killed may have left a copy of a key.
	for _, name := range []string{authorityKeyFile, pendingFile, tlsfolder.AuthorityFile, tlsfolder.CertificateFile, tlsfolder.KeyFile} {
		disk.RemoveUnfinished(filepath.Join(dir, name))
	}
	return errors.Join(write(), lock.Unlock())
}

// found writes a new authority into dir, or finishes one that was cut short. It reports whether it
// did either. A ca.key or a ca.crt that has lost its partner is left alone.
func found(dir string, generate func() (certificate, key []byte, err error)) (bool, error) {
	certPath, keyPath, pendingPath := filepath.Join(dir, tlsfolder.AuthorityFile), filepath.Join(dir, authorityKeyFile), filepath.Join(dir, pendingFile)
	if !missing(certPath) || !missing(keyPath) && missing(pendingPath) {
		return false, nil
	}
	if missing(keyPath) {
		certificate, key, err := generate()
		if err != nil {
			return false, err
		}
		if err := writeFile(pendingPath, certificate, 0o644); err != nil {
			return false, err
		}
		if err := writeFile(keyPath, key, 0o600); err != nil {
			return false, err
		}
	}
	certificate, err := os.ReadFile(pendingPath)
	if err != nil {
		return false, err
	}
	if err := writeFile(certPath, certificate, 0o644); err != nil {
		return false, err
	}
	return true, os.Remove(pendingPath)
}

// replacePair keeps the old key until its certificate has gone. Meanwhile the file has both keys,
// and tlsfolder takes the one that fits.
func replacePair(dir string, certificate, key []byte) error {
	keyPath := filepath.Join(dir, tlsfolder.KeyFile)
	old, err := os.ReadFile(keyPath)
	if err == nil {
		err = writeFile(keyPath, slices.Concat(old, []byte("\n"), key), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := writeFile(filepath.Join(dir, tlsfolder.CertificateFile), certificate, 0o644); err != nil {
		return err
	}
	return writeFile(keyPath, key, 0o600)
}
