package tlsfolder

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"quarry.example/quarry/internal/transport/security"
)

// checkEvery is how often the folder is read while there is no handshake.
const checkEvery = time.Second

// Follow is Load for a program that runs for long. Given its result, packages client and storefeed,
// and any listener, make each handshake with what the folder holds by then. The two packages close
// their connections, dialled or accepted, once it no longer trusts the authority of the other end.
// They dial again if its certificate has other prefixes or stores, or another name. Other code that dials sees only the first credentials.
//
// A listener of the program's own gets them through GetConfigForClient. Any other setting may be
// changed, on the result or on a Clone, and holds as it would with Load. For other authorities,
// put another pool in place: the one that is there stands for the folder's, and must not be added to.
//
// Files that cannot be used are logged, and passed over until they can. So are those for another role
// or store, and those that have none of the hosts at which a server or a store was reached. A certificate
// that is about to expire is logged daily. Either end closes a connection once the certificate that it was made with has expired.
func Follow(ctx context.Context, dir string, logger *slog.Logger) (*tls.Config, error) {
	found, credentials, err := load(dir)
	if err != nil {
		return nil, err
	}
	f := &follower{dir: dir, logger: logger, seen: found, firstPool: credentials.Pool}
	f.adopt(found, credentials)
	f.expiry.logIfDue(logger, dir)
	config := newConfig(credentials)
	config.Certificates[0].PrivateKey = security.RenewedKey{Signer: credentials.Pair.PrivateKey.(crypto.Signer), Newest: f.newest, FirstPool: credentials.Pool}
	config.GetConfigForClient = security.ForOtherListeners
	go f.watch(ctx)
	return config, nil
}

type follower struct {
	dir    string
	logger *slog.Logger
	// firstPool stands for the folder in every Clone of the config.
	firstPool *x509.CertPool
	// begun counts the looks of looking.
	begun   atomic.Uint64
	looking singleflight.Group

	mu sync.Mutex
	// seen is what the folder last held, and taken what current came from.
	seen, taken files
	current     *security.Credentials
	replace     context.CancelFunc
	expiry      reminder
	// trouble is why what was seen is not in use. looks counts the times that watch has seen it.
	trouble error
	looks   int
}

func (f *follower) adopt(found files, credentials *security.Credentials) {
	credentials.Replaced, f.replace = context.WithCancel(context.Background())
	f.taken, f.current, f.expiry = found, credentials, newReminder(credentials.FirstToExpire())
}

// newest returns the credentials as of a moment after the call began. Callers that wait together share a look,
// since a crowd that took turns would outlast its handshakes' deadlines, and dial again.
func (f *follower) newest() *security.Credentials {
	for earlier := f.begun.Load(); ; {
		shared, _, _ := f.looking.Do("", func() (any, error) {
			number := f.begun.Add(1)
			f.mu.Lock()
			defer f.mu.Unlock()
			f.look(false)
			return sharedLook{number, f.current}, nil
		})
		if look := shared.(sharedLook); look.number > earlier {
			return look.found
		}
	}
}

type sharedLook struct {
	number uint64
	found  *security.Credentials
}

// look judges the folder's files if they have changed, or if it is to do so again.
func (f *follower) look(again bool) {
	found, err := read(f.dir)
	if found != f.seen {
		f.seen, f.looks = found, 0
	} else if !again {
		return
	}
	if err == nil {
		err = f.renew(found)
	}
	f.trouble = err
}

func (f *follower) renew(found files) error {
	renewed, err := found.parse(f.dir)
	if err != nil {
		return err
	}
	// A renewal changes the file of keys before and after the certificate.
	if found.certificate == f.taken.certificate && found.authorities == f.taken.authorities {
		return nil
	}
	if err := f.current.CheckSuccessor(renewed); err != nil {
		return err
	}
	security.HangUpOutdated(f.firstPool, renewed)
	defer f.replace()
	f.adopt(found, renewed)
	f.logger.Info("took up new credentials", "folder", f.dir, "expires", f.expiry.of.NotAfter, "authorities", len(renewed.Authorities))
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
		// A certificate that was not yet valid may be by now.
		f.look(f.trouble != nil)
		if f.looks++; f.looks == 2 && f.trouble != nil {
			f.logger.Warn("keeping the old credentials, since the folder's new ones cannot be used", "folder", f.dir, "error", f.trouble)
		}
		f.expiry.logIfDue(f.logger, f.dir)
		f.mu.Unlock()
	}
}
