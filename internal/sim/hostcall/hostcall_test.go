package hostcall

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/server/internal/serving/port"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// host objects to an offer with its key, and never finishes a copy.
type host struct {
	simpb.UnimplementedSimHostServiceServer
	copying chan struct{}
	conns   chan net.Conn
}

func (h *host) Offer(_ context.Context, request *simpb.OfferRequest) (*simpb.OfferResponse, error) {
	if len(request.GetOffers()) == 0 {
		return nil, refusal.NotReady.Because("nothing is offered")
	}
	return &simpb.OfferResponse{Objections: []string{string(request.GetOffers()[0].GetMergeAt())}}, nil
}

func (h *host) Copy(ctx context.Context, _ *simpb.CopyRequest) (*simpb.CopyResponse, error) {
	h.copying <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func serve(t *testing.T, caller security.Identity) (*host, simpb.SimHostServiceClient) {
	listener, err := port.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	h, server := &host{copying: make(chan struct{}), conns: make(chan net.Conn, 2)}, new(Server)
	simpb.RegisterSimHostServiceServer(server, h)
	listener.Handle(Protocol, func(ctx context.Context, conn net.Conn) {
		h.conns <- conn
		server.Serve(security.WithCaller(ctx, caller), conn)
	})
	var serving sync.WaitGroup
	serving.Go(func() { listener.Serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return h, simpb.NewSimHostServiceClient(NewClient(t.Context(), listener.Addr().String(), nil))
}

func assertEchoes(t *testing.T, client simpb.SimHostServiceClient, text string) {
	response, err := client.Offer(t.Context(), &simpb.OfferRequest{Offers: []*simpb.SimOffer{{MergeAt: []byte(text)}}})
	if assert.NoError(t, err) {
		assert.Equal(t, []string{text}, response.GetObjections())
	}
}

func TestEachCallGetsItsOwnAnswerWhileAnotherWaits(t *testing.T) {
	h, client := serve(t, security.Unchecked())
	ctx, giveUp := context.WithCancel(t.Context())
	var waiting, calls sync.WaitGroup
	waiting.Go(func() {
		_, err := client.Copy(ctx, &simpb.CopyRequest{})
		assert.ErrorIs(t, err, context.Canceled)
	})
	<-h.copying
	for i := range 21 {
		calls.Go(func() { assertEchoes(t, client, strings.Repeat("k", 1<<i)) })
	}
	calls.Wait()
	giveUp()
	waiting.Wait()
	_, err := client.Offer(t.Context(), &simpb.OfferRequest{})
	require.ErrorIs(t, err, refusal.NotReady)
}

func TestALostConnectionFailsItsCallsAndIsOpenedAgain(t *testing.T) {
	h, client := serve(t, security.Unchecked())
	go func() {
		<-h.copying
		_ = (<-h.conns).Close()
	}()
	_, err := client.Copy(t.Context(), &simpb.CopyRequest{})
	require.Error(t, err)
	require.True(t, refusal.Retryable(err), err)
	assertEchoes(t, client, "again")
}

func TestACallerWithoutARoleIsDenied(t *testing.T) {
	_, client := serve(t, security.Identity{})
	_, err := client.Offer(t.Context(), &simpb.OfferRequest{})
	require.ErrorIs(t, err, refusal.Denied)
}
