package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/placement"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica"
)

// delivery takes one try to the replica, as often as it is called.
type delivery func() (*emptypb.Empty, error)

var errBroken = status.Error(codes.Unavailable, "the connection broke")

// meddle returns a client whose tries of one gRPC method are each left to fault.
func (s *store) meddle(method string, fault func(delivery) (*emptypb.Empty, error)) *client.Client {
	conn, err := dial.GRPC(s.cluster.Endpoints[0], nil, security.Replica)
	require.NoError(s, err)
	s.Cleanup(func() { _ = conn.Close() })
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		called, _ := grpc.MethodFromServerStream(stream)
		headers, _ := metadata.FromIncomingContext(stream.Context())
		request := new(emptypb.Empty)
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		var trailer metadata.MD
		deliver := func() (*emptypb.Empty, error) {
			response := new(emptypb.Empty)
			return response, conn.Invoke(metadata.NewOutgoingContext(s.Context(), headers), called, request, response, grpc.Trailer(&trailer))
		}
		answer := deliver
		// A try without a position only fetches one.
		if ids := headers[wire.WriteIDHeader]; called == method && (len(ids) == 0 || ids[0][0] != '0') {
			answer = func() (*emptypb.Empty, error) { return fault(deliver) }
		}
		response, err := answer()
		if !errors.Is(err, errBroken) {
			stream.SetTrailer(trailer)
		}
		if err != nil {
			return err
		}
		return stream.SendMsg(response)
	}))
	s.Cleanup(server.Stop)
	calls, front := listen(s.T), listen(s.T)
	go func() { _ = server.Serve(calls) }()
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			go carryByProtocol(near, s.cluster.Endpoints[0], calls.Addr().String())
		}
	}()
	c, err := client.New(client.Config{Endpoints: []string{front.Addr().String()}, OnlyEndpoints: true, Timeout: time.Minute})
	require.NoError(s, err)
	s.Cleanup(c.Close)
	return c
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func carryByProtocol(near net.Conn, framesTo, callsTo string) {
	defer near.Close()
	from, to := bufio.NewReader(near), callsTo
	if opening, _ := from.Peek(len(wire.Protocol)); string(opening) == wire.Protocol {
		to = framesTo
	}
	if far, err := net.Dial("tcp", to); err == nil {
		defer far.Close()
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, from)
	}
}

// saved describes all that writes change, and that time does not within a test.
func (s *store) saved() (all []any) {
	ctx := s.Context()
	stores, err1 := s.Stores(ctx)
	for _, store := range stores {
		all = append(all, store.ID, store.Labels, store.Draining, store.Cordoned, store.Position)
	}
	subscriptions, err2 := s.Subscriptions(ctx)
	for _, named := range subscriptions {
		all = append(all, named.Name, named.TTL, named.Checkpoint)
	}
	orders, err3 := s.Orders(ctx)
	limits, err4 := s.RetentionLimits(ctx)
	servers, err5 := s.FeedServers(ctx)
	survey, err6 := s.SurveyStatus(ctx)
	rules, err7 := s.Placement(ctx)
	require.NoError(s, errors.Join(err1, err2, err3, err4, err5, err6, err7))
	return append(all, rules.Revision, survey, orders, limits, servers, s.members(), describe(s.T, s.Client, region.Range{}, region.Filter{}))
}

func (s *store) members() (all []string) {
	status, err := s.Status(s.Context(), s.cluster.Endpoints[0])
	require.NoError(s, err)
	for _, m := range status.GetMembers() {
		all = append(all, fmt.Sprint(m.GetId(), m.GetAddress()))
	}
	return all
}

// action is a write, or a few.
type action func(context.Context, *store, *client.Client) error

func saving(ttl time.Duration) action {
	return func(ctx context.Context, _ *store, c *client.Client) error {
		_, err := c.SaveSubscription(ctx, client.NamedSubscription{Name: "s", TTL: ttl})
		return err
	}
}

func creating(ctx context.Context, s *store, c *client.Client) error {
	created, err := c.SaveSubscription(ctx, client.NamedSubscription{Name: "s"})
	if err == nil {
		_, err = s.RenewSubscription(ctx, created)
	}
	return err
}

func dropping(ctx context.Context, _ *store, c *client.Client) error {
	return c.DropSubscription(ctx, "s")
}

func retaining(window time.Duration) action {
	return func(ctx context.Context, _ *store, c *client.Client) error { return c.SetRetention(ctx, window) }
}

func bounding(maxHold time.Duration) action {
	return func(ctx context.Context, _ *store, c *client.Client) error { return c.SetMaxHold(ctx, maxHold, false) }
}

func listing(ctx context.Context, _ *store, c *client.Client) error {
	return c.RegisterFeedServer(ctx, "feed:1")
}

func leasing(ctx context.Context, _ *store, c *client.Client) error {
	_, err := c.RenewFeedLease(ctx, &quarryv1.RenewFeedLeaseRequest{Address: "feed:1"})
	return err
}

func dismissing(ctx context.Context, _ *store, c *client.Client) error {
	return c.DismissFeedServer(ctx, "feed:1")
}

func registering(ctx context.Context, _ *store, c *client.Client) error {
	return c.RegisterStore(ctx, client.Store{ID: 4, Address: "store4:1"})
}

func labelling(zone string) action {
	return func(ctx context.Context, _ *store, c *client.Client) error {
		return c.SetStoreLabels(ctx, 4, map[string]string{"zone": zone})
	}
}

func draining(ctx context.Context, _ *store, c *client.Client) error { return c.DrainStore(ctx, 4) }

func naming(ctx context.Context, _ *store, c *client.Client) error {
	return c.NameStores(ctx, []uint64{4}, false)
}

func raising(ctx context.Context, _ *store, c *client.Client) error {
	return c.RaiseFloors(ctx, client.Floors{RegionID: 1 << 30})
}

// surveying asks stores that never answer, and so abandons its survey.
func surveying(ctx context.Context, _ *store, c *client.Client) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if _, err := c.Survey(ctx, client.SurveyConfig{OnStatus: func(client.SurveyStatus) { stop() }}); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func claiming(ctx context.Context, _ *store, c *client.Client) error { return c.ClaimFirst(ctx, 4) }

func undraining(ctx context.Context, _ *store, c *client.Client) error { return c.CancelDrain(ctx, 4) }

func removing(ctx context.Context, _ *store, c *client.Client) error { return c.GiveUpStore(ctx, 4) }

func reporting(_ context.Context, s *store, _ *client.Client) error {
	s.save(piece(1, "a", "z", 1, 10))
	return nil
}

func resetting(ctx context.Context, _ *store, c *client.Client) error {
	_, regions, err := c.ResetRange(ctx, region.Range{})
	if err == nil && regions != 1 {
		err = fmt.Errorf("it reset %d regions", regions)
	}
	return err
}

// obeying has store 1 say that it takes orders, and then be told of none.
func obeying(ctx context.Context, s *store, _ *client.Client) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	_ = s.RunStore(running, client.StoreConfig{ID: 1, OnDraining: func(bool) { stop() }, Obey: func(context.Context, client.Order) error { return nil }})
	return nil
}

// measuring has store 1 give its capacity.
func measuring(ctx context.Context, s *store, _ *client.Client) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	_ = s.RunStore(running, client.StoreConfig{ID: 1, OnDraining: func(bool) { stop() }, Capacity: func() (uint64, uint64, error) { return 10, 10, nil }})
	return nil
}

func reserving(ctx context.Context, _ *store, c *client.Client) error {
	order := client.Order{ID: 1, Store: 1, Purpose: "drain", Steps: []client.Step{{Kind: client.AddPeer, Store: 1}}}
	return c.CheckRoom(ctx, &order, func(func(region.Change) error) error { return nil })
}

func ordering(ctx context.Context, _ *store, c *client.Client) error {
	split := client.Step{Kind: client.Split, Keys: [][]byte{[]byte("m")}}
	_, err := c.AddOrder(ctx, client.Order{Region: piece(1, "a", "z", 1, 10).Region, Steps: []client.Step{split}})
	return err
}

func cordoning(ctx context.Context, _ *store, c *client.Client) error { return c.CordonStore(ctx, 1) }

func uncordoning(ctx context.Context, _ *store, c *client.Client) error {
	return c.UncordonStore(ctx, 1)
}

func ruling(ctx context.Context, _ *store, c *client.Client) error {
	return c.SaveRule(ctx, placement.Rule{Name: "r"})
}

func unruling(ctx context.Context, _ *store, c *client.Client) error { return c.DropRule(ctx, "r") }

func pacing(ctx context.Context, _ *store, c *client.Client) error {
	return c.ChangePlannerSettings(ctx, placement.Settings{Rate: new(1.0)})
}

func cancelling(ctx context.Context, s *store, c *client.Client) error {
	orders, err := s.Orders(ctx)
	require.NoError(s, err)
	return c.CancelOrder(ctx, orders[0].ID)
}

func addingALearner(ctx context.Context, s *store, c *client.Client) error {
	server, err := replica.Open(replica.Config{Dir: s.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(s, err)
	done := make(chan error)
	go func() { done <- server.Run(ctx) }()
	s.Cleanup(func() { require.NoError(s, <-done) })
	_, err = c.AddMember(ctx, server.Address(), true)
	return err
}

func removingTheLearner(ctx context.Context, _ *store, c *client.Client) error {
	return c.RemoveMember(ctx, 2)
}

// writes has, for each write, what comes before it, and what comes after and must not be undone.
var writes = map[string]struct {
	method        string
	before, after []action
	write         action
	refused       error
}{
	"create":       {method: quarryv1.FeedRegistryService_SaveSubscription_FullMethodName, write: creating, after: []action{dropping}},
	"change a TTL": {method: quarryv1.FeedRegistryService_SaveSubscription_FullMethodName, before: []action{creating}, write: saving(time.Hour), after: []action{saving(2 * time.Hour)}},
	"drop":         {method: quarryv1.FeedRegistryService_DropSubscription_FullMethodName, before: []action{creating}, write: dropping, after: []action{creating}},
	"drop nothing": {method: quarryv1.FeedRegistryService_DropSubscription_FullMethodName, write: dropping, refused: client.ErrNotFound, after: []action{creating}},
	"retain":       {method: quarryv1.FeedRegistryService_SetRetention_FullMethodName, write: retaining(time.Hour), after: []action{retaining(2 * time.Hour)}},
	"bound":        {method: quarryv1.FeedRegistryService_SetMaxHold_FullMethodName, write: bounding(time.Hour), after: []action{bounding(2 * time.Hour)}},
	"list":         {method: quarryv1.FeedRegistryService_RegisterFeedServer_FullMethodName, write: listing, after: []action{dismissing}},
	"lease":        {method: quarryv1.FeedRegistryService_RenewFeedLease_FullMethodName, write: leasing, after: []action{dismissing}},
	"dismiss":      {method: quarryv1.FeedRegistryService_DismissFeedServer_FullMethodName, before: []action{listing}, write: dismissing, after: []action{listing}},
	"register":     {method: quarryv1.MapService_RegisterStore_FullMethodName, write: registering, after: []action{labelling("b")}},
	"label":        {method: quarryv1.StoreService_SetStoreLabels_FullMethodName, before: []action{registering}, write: labelling("a"), after: []action{labelling("b")}},
	"drain":        {method: quarryv1.StoreService_DrainStore_FullMethodName, before: []action{registering}, write: draining, after: []action{undraining}},
	"drain nobody": {method: quarryv1.StoreService_DrainStore_FullMethodName, write: draining, refused: client.ErrNotFound, after: []action{registering}},
	"remove":       {method: quarryv1.StoreService_RemoveStore_FullMethodName, before: []action{registering, draining}, write: removing},
	"cordon":       {method: quarryv1.StoreService_CordonStore_FullMethodName, before: []action{registering}, write: cordoning, after: []action{uncordoning}},
	"save a rule":  {method: quarryv1.StoreService_SaveRule_FullMethodName, write: ruling, after: []action{unruling}},
	"drop a rule":  {method: quarryv1.StoreService_DropRule_FullMethodName, before: []action{ruling}, write: unruling, after: []action{ruling}},
	"set a rate":   {method: quarryv1.StoreService_SavePlannerSettings_FullMethodName, write: pacing},
	"order":        {method: quarryv1.StoreService_AddOrders_FullMethodName, before: []action{reporting, obeying}, write: ordering, after: []action{cancelling}},
	"cancel":       {method: quarryv1.StoreService_CancelOrder_FullMethodName, before: []action{reporting, obeying, ordering}, write: cancelling},
	"reserve":      {method: quarryv1.StoreService_ReserveRoom_FullMethodName, before: []action{reporting, measuring}, write: reserving, refused: client.ErrNotFound},
	"reset":        {method: quarryv1.RepairService_ResetRange_FullMethodName, before: []action{reporting}, write: resetting, after: []action{reporting}},
	"name stores":  {method: quarryv1.RepairService_NameStores_FullMethodName, write: naming, refused: client.ErrInvalid},
	"raise floors": {method: quarryv1.RepairService_RaiseFloors_FullMethodName, write: raising},
	"survey":       {method: quarryv1.SurveyService_BeginSurvey_FullMethodName, write: surveying},
	"abandon":      {method: quarryv1.SurveyService_AbandonSurvey_FullMethodName, write: surveying},
	"claim":        {method: quarryv1.SurveyService_ClaimFirst_FullMethodName, write: claiming, refused: client.ErrNotFound, after: []action{registering}},
	"add a member": {method: quarryv1.ClusterService_AddMember_FullMethodName, write: addingALearner, after: []action{removingTheLearner}},
	"remove no member": {
		method: quarryv1.ClusterService_RemoveMember_FullMethodName, write: removingTheLearner, refused: client.ErrInvalid, after: []action{addingALearner},
	},
}

func (s *store) do(actions []action) {
	for _, act := range actions {
		require.NoError(s, act(s.Context(), s, s.Client))
	}
}

// firstTry breaks a write's first try, either after it has been delivered or before, and keeps it.
type firstTry struct {
	delivered bool
	mu        sync.Mutex
	kept      delivery
	answers   []string
}

func (f *firstTry) fault(deliver delivery) (*emptypb.Empty, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.kept != nil {
		return f.note(deliver)
	}
	if f.kept = deliver; f.delivered {
		_, _ = f.note(deliver)
	}
	return nil, errBroken
}

func (f *firstTry) note(deliver delivery) (*emptypb.Empty, error) {
	response, err := deliver()
	if err == nil || !refusal.Retryable(err) {
		body, _ := proto.Marshal(response)
		f.answers = append(f.answers, fmt.Sprintf("%x %v", body, err))
	}
	return response, err
}

func TestEveryWriteHasOneOutcome(t *testing.T) {
	t.Parallel()
	for name, w := range writes {
		for fault, delivered := range map[string]bool{"its answer is lost": true, "it is late": false} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				s, first := newStore(t, 1), &firstTry{delivered: delivered}
				s.do(w.before)
				err := w.write(t.Context(), s, s.meddle(w.method, first.fault))
				require.ErrorIs(t, err, w.refused)
				require.NotErrorIs(t, err, client.ErrUnavailable)
				s.do(w.after)

				before := s.saved()
				_, _ = first.fault(first.kept)
				require.Equal(t, before, s.saved())
				require.Greater(t, len(first.answers), 1)
				require.Len(t, slices.Compact(first.answers), 1)
			})
		}
	}
}

func TestALateResumeFencesNobody(t *testing.T) {
	s, first := newStore(t, 1), new(firstTry)
	s.do([]action{creating})
	earlier, err := s.meddle(quarryv1.FeedRegistryService_SaveSubscription_FullMethodName, first.fault).ResumeSubscription(t.Context(), "s")
	require.NoError(t, err)
	later, err := s.ResumeSubscription(t.Context(), "s")
	require.NoError(t, err)
	_, _ = first.fault(first.kept)
	_, err = s.RenewSubscription(t.Context(), earlier)
	require.ErrorIs(t, err, client.ErrFenced)
	_, err = s.RenewSubscription(t.Context(), later)
	require.NoError(t, err)
}

func TestPlainGRPCHandsLeadershipOverOnce(t *testing.T) {
	s := newStore(t, 2)
	var trailer metadata.MD
	transfer := func(id string) error {
		for {
			conn, err := dial.GRPC(s.cluster.Endpoints[s.cluster.Leader()], nil, security.Replica)
			require.NoError(t, err)
			ctx := metadata.AppendToOutgoingContext(t.Context(), "quarry-write-id", id)
			_, err = quarryv1.NewClusterServiceClient(conn).TransferLeader(ctx, new(quarryv1.TransferLeaderRequest), grpc.Trailer(&trailer))
			require.NoError(t, conn.Close())
			if status.Code(err) != codes.Unavailable {
				return err
			}
		}
	}
	require.Equal(t, codes.InvalidArgument, status.Code(transfer("mine")))
	require.Equal(t, codes.FailedPrecondition, status.Code(transfer("0/me/1")))
	id := trailer.Get("quarry-position")[0] + "/me/1"
	err := transfer(id)
	for began := time.Now(); syncWasSlow(err) && time.Since(began) < time.Minute; {
		id = fmt.Sprint(path.Dir(id), "/", time.Now().UnixNano())
		err = transfer(id)
	}
	require.NoError(t, err)
	successor := s.cluster.Leader()
	require.NoError(t, transfer(id))
	require.Equal(t, successor, s.cluster.Leader())
	require.NotEmpty(t, trailer.Get("quarry-write-settled"))
}
