package tlsfolder

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"quarry.example/quarry/internal/transport/security"
)

// checkEvery is how often the folder is read while there is no handshake.
const checkEvery = time.Second

// Follow is Load for a program that runs for long. Given its result, packages client and storefeed,
// and any listener, make each handshake with what the folder holds by then. The two packages close
// their connections, dialled or accepted, once it no longer trusts the authority of the other end.
// Other code that dials sees only the first credentials.
//
// A listener of the program's own gets them through GetConfigForClient, and with them the other
// settings of the result. So make any changes to the result itself, before it is used, and not to a Clone.
//
// Files that cannot be used, or are for another role, are logged and passed over.
func Follow(ctx context.Context, dir string, logger *slog.Logger) (*tls.Config, error) {
	found, credentials, err := load(dir)
	if err != nil {
		return nil, err
	}
	f := &follower{dir: dir, logger: logger, seen: found}
	f.adopt(credentials)
	config := newConfig(credentials)
	config.Certificates[0].PrivateKey = security.RenewedKey{Signer: credentials.Pair.PrivateKey.(crypto.Signer), Newest: f.newest}
	config.GetConfigForClient = security.ForOtherListeners(config)
	go f.watch(ctx)
	return config, nil
}

type follower struct {
	dir    string
	logger *slog.Logger

	mu      sync.Mutex
	seen    files
	current *security.Credentials
	replace context.CancelFunc
	// trouble is why what was seen is not in use, until that has been logged.
	trouble error
}

func (f *follower) adopt(credentials *security.Credentials) {
	credentials.Replaced, f.replace = context.WithCancel(context.Background())
	f.current = credentials
}

func (f *follower) newest() *security.Credentials {
	f.mu.Lock()
	defer f.mu.Unlock()
	found, err := read(f.dir)
	if found == f.seen {
		return f.current
	}
	if err == nil {
		err = f.renew(found)
	}
	f.seen, f.trouble = found, err
	return f.current
}

func (f *follower) renew(found files) error {
	renewed, err := found.parse(f.dir)
	if err != nil {
		return err
	}
	was, is := security.IdentityIn(f.current.Pair.Leaf), security.IdentityIn(renewed.Pair.Leaf)
	if is.Role != was.Role {
		return fmt.Errorf("it holds %s, in place of %s", is, was)
	}
	if err := renewed.Verify(x509.ExtKeyUsageAny); err != nil {
		return err
	}
	defer f.replace()
	f.adopt(renewed)
	f.logger.Info("took up new credentials", "folder", f.dir, "expires", renewed.Pair.Leaf.NotAfter, "authorities", len(renewed.Authorities))
	return nil
}

// watch logs a trouble only once it has lasted, since the files are replaced one at a time.
func (f *follower) watch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkEvery):
		}
		f.mu.Lock()
		earlier := f.trouble
		f.mu.Unlock()
		f.newest()
		f.mu.Lock()
		if earlier != nil && f.trouble != nil {
			f.logger.Warn("keeping the old credentials, since the folder's new ones cannot be used", "folder", f.dir, "error", f.trouble)
			f.trouble = nil
		}
		f.mu.Unlock()
	}
}
