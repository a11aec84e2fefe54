package authority

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/consensus/disk"
	"quarry.example/quarry/tlsfolder"
)

var store = security.Identity{Role: security.Store, Stores: security.AllStores}

// certs does what the command does.
func certs(ca, dir string, hosts ...string) error {
	if err := CheckRenewal(dir, ca, store, hosts); err != nil {
		return err
	}
	signer, _, err := Open(ca)
	if err != nil {
		return err
	}
	return signer.Issue(dir, store, hosts, time.Hour)
}

func requireUsable(t *testing.T, dir string) {
	config, err := tlsfolder.Load(dir)
	require.NoError(t, err)
	require.NoError(t, security.CheckOwnRole(config, security.Store))
}

func TestACommandThatIsCutShortSpoilsNothing(t *testing.T) {
	full := errors.New("the disk is full")
	for _, renewing := range []bool{false, true} {
		for writes, err := 0, full; err != nil; writes++ {
			ca, dir := t.TempDir(), t.TempDir()
			if renewing {
				require.NoError(t, certs(ca, dir, "host"))
			}
			left := writes
			writeFile = func(path string, data []byte, mode fs.FileMode) error {
				if left--; left < 0 {
					return full
				}
				return disk.WriteFile(path, data, mode)
			}
			err = certs(ca, dir, "host")
			writeFile = disk.WriteFile
			require.Equal(t, left < 0, err != nil, err)
			if renewing {
				requireUsable(t, dir)
			}

			require.NoError(t, certs(ca, dir, "host"), "after %d writes", writes)
			requireUsable(t, dir)
			keys, readErr := os.ReadFile(filepath.Join(dir, tlsfolder.KeyFile))
			require.NoError(t, readErr)
			require.Equal(t, 1, strings.Count(string(keys), "BEGIN"))
		}
	}
}

func TestFirstUsesInParallelShareOneAuthority(t *testing.T) {
	ca, start := filepath.Join(t.TempDir(), "ca"), make(chan struct{})
	var running sync.WaitGroup
	signers := make([]*Authority, 16)
	for i := range signers {
		running.Go(func() {
			<-start
			var err error
			signers[i], _, err = Open(ca)
			assert.NoError(t, err)
		})
	}
	close(start)
	running.Wait()
	kept, _, err := Open(ca)
	require.NoError(t, err)
	for _, signer := range signers {
		require.Equal(t, kept, signer)
	}
}

func TestARenewalCannotLeaveOutTheHosts(t *testing.T) {
	ca, dir := t.TempDir(), t.TempDir()
	for _, hosts := range [][]string{nil, nil, {"b"}, {"b", "127.0.0.1"}} {
		require.NoError(t, certs(ca, dir, hosts...))
	}
	require.ErrorContains(t, certs(ca, dir), "--hosts b,127.0.0.1")
}
