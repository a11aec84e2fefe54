package port_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/ops/authority"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/tlsfolder"
)

func newAuthority(t *testing.T) *authority.Authority {
	signer, created, err := authority.Open(t.TempDir())
	require.NoError(t, err)
	require.True(t, created)
	return signer
}

func issue(t *testing.T, signer *authority.Authority, id security.Identity, hosts ...string) *tls.Config {
	dir := filepath.Join(t.TempDir(), "holder")
	require.NoError(t, signer.Issue(dir, id, hosts, time.Hour))
	config, err := tlsfolder.Load(dir)
	require.NoError(t, err)
	return config
}

// registry accepts a store from whoever speaks for it.
type registry struct {
	quarryv1.UnimplementedMapServiceServer
}

func (registry) RegisterStore(ctx context.Context, request *quarryv1.RegisterStoreRequest) (*quarryv1.RegisterStoreResponse, error) {
	return &quarryv1.RegisterStoreResponse{}, security.PeerOf(ctx).SpeaksFor(request.GetStore().GetId())
}

func serveRegistry(t *testing.T, config *tls.Config) (register func(*tls.Config, uint64) codes.Code) {
	server, err := port.Listen("127.0.0.1:0", config)
	require.NoError(t, err)
	quarryv1.RegisterMapServiceServer(server.GRPC, registry{})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return func(caller *tls.Config, store uint64) codes.Code {
		conn, err := dial.GRPC(server.Address(), caller, security.Replica)
		require.NoError(t, err)
		defer conn.Close()
		_, err = quarryv1.NewMapServiceClient(conn).RegisterStore(t.Context(), &quarryv1.RegisterStoreRequest{Store: &quarryv1.Store{Id: store}})
		return status.Code(err)
	}
}

func TestRolesComeFromCertificates(t *testing.T) {
	signer := newAuthority(t)
	register := serveRegistry(t, issue(t, signer, security.Identity{Role: security.Replica}, "127.0.0.1"))

	store := issue(t, signer, security.Identity{Role: security.Store, Stores: security.Stores{First: 7, Last: 9}})
	for id, want := range map[uint64]codes.Code{6: codes.PermissionDenied, 7: codes.OK, 9: codes.OK, 10: codes.PermissionDenied} {
		require.Equal(t, want, register(store, id), "store %d", id)
	}
	require.Equal(t, codes.OK, register(issue(t, signer, security.Identity{Role: security.Admin}), 1))
	for _, role := range []security.Role{security.Replica, security.Feed, security.Reader, security.Subscriber, "owner"} {
		require.Equal(t, codes.PermissionDenied, register(issue(t, signer, security.Identity{Role: role}), 7), role)
	}

	foreign := issue(t, newAuthority(t), security.Identity{Role: security.Admin})
	foreign.RootCAs = store.RootCAs
	require.Equal(t, codes.Unavailable, register(foreign, 7), "signed by another authority")
	require.Equal(t, codes.Unavailable, register(&tls.Config{RootCAs: store.RootCAs}, 7), "no certificate")
	require.Equal(t, codes.Unavailable, register(nil, 7), "no TLS")
}

func TestWithoutTLSEveryoneMay(t *testing.T) {
	require.Equal(t, codes.OK, serveRegistry(t, nil)(nil, 7))
}

func TestUnlistedOperationsAreForAdministrators(t *testing.T) {
	for _, operation := range []string{security.OpProfile, "/quarry.v1.ClusterService/RemoveMember", "/quarry.v1.MapService/Future", ""} {
		for _, role := range security.Roles {
			require.Equal(t, role == security.Admin, security.Identity{Role: role}.May(operation) == nil, "%s by %s", operation, role)
		}
	}
	require.ErrorIs(t, security.Identity{}.May(security.OpRead), refusal.Denied)
}

func TestCheckListen(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "[::1]:1", "localhost:1"} {
		require.NoError(t, security.CheckListen(address, false, false))
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1", "meta.example:1"} {
		require.ErrorContains(t, security.CheckListen(address, false, false), "--insecure")
		require.NoError(t, security.CheckListen(address, true, false))
		require.NoError(t, security.CheckListen(address, false, true))
	}
	require.ErrorContains(t, security.CheckListen("7400", true, true), "HOST:PORT")
}

func TestGuardHTTP(t *testing.T) {
	guarded := security.GuardHTTP(security.OpRead, "meta.example", nil, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, test := range []struct {
		url, header, value string
		want               int
	}{
		{"http://127.0.0.1:7480/v1/size", "Accept", "*/*", http.StatusOK},
		{"http://meta.example:7480/v1/size", "Sec-Fetch-Site", "same-origin", http.StatusOK},
		{"http://localhost:7480/", "Sec-Fetch-Site", "cross-site", http.StatusOK},
		{"http://localhost:7480/v1/size", "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{"http://localhost:7480/v1/size", "Sec-Fetch-Site", "same-site", http.StatusForbidden},
		{"http://localhost:7480/v1/size", "Origin", "http://localhost:3000", http.StatusForbidden},
		{"http://rebound.example:7480/v1/size", "Sec-Fetch-Site", "same-origin", http.StatusForbidden},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.url, nil), httptest.NewRecorder()
		request.Header.Set(test.header, test.value)
		guarded.ServeHTTP(response, request)
		require.Equal(t, test.want, response.Code, "%+v", test)
	}
}

func FuzzStores(f *testing.F) {
	for _, seed := range []string{"7", "1-600", "0", "9-3", "-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var read, again security.Stores
		if read.UnmarshalText([]byte(text)) != nil {
			return
		}
		require.True(t, 0 < read.First && read.First <= read.Last)
		require.NoError(t, again.UnmarshalText([]byte(read.String())))
		require.Equal(t, read, again)
	})
}

func TestAnUnknownCallerMayDoNothing(t *testing.T) {
	for _, ctx := range []context.Context{
		t.Context(),
		peer.NewContext(t.Context(), &peer.Peer{}),
		peer.NewContext(t.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{}}),
	} {
		require.ErrorIs(t, security.PeerOf(ctx).May(security.OpRead), refusal.Denied)
		require.ErrorIs(t, security.PeerOf(ctx).SpeaksFor(7), refusal.Denied)
	}

	// net/http leaves Request.TLS nil on a wrapped TLS connection.
	response := httptest.NewRecorder()
	security.GuardHTTP(security.OpRead, "", new(tls.Config), http.NotFoundHandler()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/", nil))
	require.Equal(t, http.StatusForbidden, response.Code)
}

func TestADiallerReachesOnlyTheServerThatItNames(t *testing.T) {
	signer := newAuthority(t)
	caller := issue(t, signer, security.Identity{Role: security.Admin})
	for _, role := range append([]security.Role{"owner"}, security.Roles...) {
		server, err := port.Listen("127.0.0.1:0", issue(t, signer, security.Identity{Role: role, Stores: security.Stores{First: 7, Last: 9}}, "127.0.0.1"))
		require.NoError(t, err)
		var serving sync.WaitGroup
		serving.Go(func() { server.Serve(t.Context()) })
		t.Cleanup(serving.Wait)

		for expected, reached := range map[security.Server]bool{
			security.Replica: role == security.Replica, security.Feed: role == security.Feed, security.Role(""): false,
			security.StoreID(6): false, security.StoreID(7): role == security.Store, security.StoreID(10): false,
		} {
			framed, err := dial.Framed(t.Context(), server.Address(), caller, expected, "TEST")
			require.Equal(t, reached, err == nil, "%s as %v: %v", role, expected, err)
			if reached {
				require.NoError(t, framed.Close())
			}
			conn, err := dial.GRPC(server.Address(), caller, expected)
			require.NoError(t, err)
			_, err = grpc_health_v1.NewHealthClient(conn).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			require.Equal(t, reached, err == nil, "%s as %v: %v", role, expected, err)
			require.NoError(t, conn.Close())
		}
	}
}
