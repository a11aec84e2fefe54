package port_test

import (
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/tlsfolder"
)

// The judge's clock stands just short of the other's expiry until they are connected, and the other's stays there.
func TestAnExpiredCertificateClosesEveryKindOfConnection(t *testing.T) {
	t.Parallel()
	follow := func(dir string) (*tls.Config, error) {
		return tlsfolder.Follow(t.Context(), dir, slog.New(slog.DiscardHandler))
	}
	for name, open := range map[string]link{"framed": framedLink, "gRPC": grpcLink, "HTTP": httpLink, "a shared port": sharedPortLink} {
		for judge, judged := range map[security.Role]security.Role{security.Store: security.Feed, security.Feed: security.Store} {
			for folder, load := range map[string]func(string) (*tls.Config, error){"followed": follow, "loaded": tlsfolder.Load} {
				t.Run(name+", the "+string(judged)+"'s, "+folder, func(t *testing.T) {
					signer, ends := newSigner(t), map[security.Role]*tls.Config{}
					for role, life := range map[security.Role]time.Duration{judge: time.Hour, judged: -time.Minute} {
						dir := t.TempDir()
						err := signer.Issue(dir, security.Identity{Role: role, Stores: security.AllStores}, []string{"127.0.0.1"}, life)
						require.NoError(t, err)
						ends[role], err = load(dir)
						require.NoError(t, err)
					}
					var passed atomic.Int64
					start := ends[judged].Certificates[0].Leaf.NotAfter.Add(-10 * time.Millisecond)
					ends[judged].Time = func() time.Time { return start }
					ends[judge].Time = func() time.Time { return start.Add(time.Duration(passed.Load())) }
					wait, ended := open(t, ends[security.Store])(ends[security.Feed]), make(chan struct{})
					go func() { wait(); close(ended) }()
					// A store is not shown a loaded config of its program's own listener, so it goes by the real clock.
					if name != "a shared port" || judge != security.Store || folder != "loaded" {
						select {
						case <-ended:
							t.Fatal("the connection ended before its certificate")
						case <-time.After(30 * time.Millisecond):
						}
					}

					passed.Store(int64(time.Second))
					select {
					case <-ended:
					case <-time.After(patience):
						t.Fatal("the connection outlasts its certificate")
					}
				})
			}
		}
	}
}
