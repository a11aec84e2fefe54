package sink_test

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sink"
)

func check(t *testing.T, config sink.Config) error {
	config.Subscription, config.Logger = "out", slog.New(slog.DiscardHandler)
	to, _, err := config.Destination()
	require.NoError(t, err)
	return to.Check(t.Context(), sink.Source{ID: 1})
}

func TestAWebhookTurnsASinkAwayBeforeItTakesOver(t *testing.T) {
	const hangsUp = 0
	for answer, admitted := range map[int]bool{200: true, 400: true, 409: true, 500: true, hangsUp: true, 303: false, 308: false, 401: false, 403: false, 404: false, 407: false, 421: false, 426: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			assert.Zero(t, r.ContentLength)
			assert.Less(t, r.Header.Get("Quarry-Sequence"), "00000000000000000001")
			if answer == hangsUp {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(answer)
		}))
		t.Cleanup(server.Close)
		require.Equal(t, admitted, check(t, sink.Config{URL: server.URL}) == nil, answer)
	}
}

func TestKafkaTurnsAUserWhoMayNotWriteAwayBeforeItTakesOver(t *testing.T) {
	const read, write, describe = kmsg.ACLOperationRead, kmsg.ACLOperationWrite, kmsg.ACLOperationDescribe
	allow := func(resource kmsg.ACLResourceType, prefix string, operation kmsg.ACLOperation) kfake.ACL {
		return kfake.ACL{Resource: resource, Name: prefix, Pattern: kmsg.ACLResourcePatternTypePrefixed, Operation: operation, Allow: true}
	}
	for _, user := range []struct {
		topic, ids kmsg.ACLOperation
		refusal    error
	}{{write, write, nil}, {write, describe, kerr.TransactionalIDAuthorizationFailed}, {describe, write, kerr.TopicAuthorizationFailed}} {
		b := startBrokers(t, kfake.EnableSASL(), kfake.EnableACLs(), kfake.User("PLAIN", "me", "secret",
			allow(kmsg.ACLResourceTypeTopic, "changes", read), allow(kmsg.ACLResourceTypeTopic, "changes", user.topic),
			allow(kmsg.ACLResourceTypeTransactionalId, "quarry/changes/out/", user.ids)))
		require.ErrorIs(t, check(t, sink.Config{URL: "kafka://" + b.ListenAddrs()[0] + "/changes", User: "me", Password: "secret", SASL: "plain"}), user.refusal)
	}
}

func TestKeysKeepTheirPartitionsBeforeTheFirstMarker(t *testing.T) {
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		b := startBrokers(t)
		for _, partitions := range []int32{2, 7} {
			b.ask(&kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "changes", Count: partitions}}})
			require.NoError(t, b.mustOpen(owner).Write(t.Context(), []region.Change{{Key: []byte(key), Timestamp: 1}}))
		}
		records := b.records()
		require.Equal(t, records[0].Partition, records[1].Partition)
	}
}

func TestAWebhookThatWantsACertificateAdmitsNoSinkWithout(t *testing.T) {
	for i := range 20 {
		checkWithoutCertificate(t, i%2 == 0)
	}
}

func checkWithoutCertificate(t *testing.T, http2 bool) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var tries atomic.Int32
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, GetConfigForClient: func(*tls.ClientHelloInfo) (same *tls.Config, _ error) {
		if tries.Add(1) > 1 {
			giveUp()
		}
		return same, nil
	}}
	server.EnableHTTP2 = http2
	server.StartTLS()
	defer server.Close()
	to, _, err := sink.Config{URL: server.URL, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Logger: slog.New(slog.DiscardHandler)}.Destination()
	require.NoError(t, err)
	require.Error(t, to.Check(ctx, sink.Source{}))
}

func TestAFolderIsContinuedOnlyWithTheSameParts(t *testing.T) {
	dir := t.TempDir()
	cutAt := func(id uint64, key string) error {
		to, _, err := sink.Config{URL: dir}.Destination()
		require.NoError(t, err)
		return to.Check(t.Context(), sink.Source{ID: id, Cuts: [][]byte{[]byte(key)}, After: 9})
	}
	markParts(t, dir, sink.Source{ID: 1, Cuts: [][]byte{[]byte("m")}}, 9, 9)
	require.ErrorContains(t, cutAt(2, "k"), "the same keys and parts")
	require.ErrorContains(t, cutAt(2, "k"), "those of --split-at m")
	require.NoError(t, cutAt(2, "m"))
}
