package subscribers

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

const (
	// grpcSilence is three times what a live feed server may be silent for.
	grpcSilence = 1500 * time.Millisecond
	retryPause  = 50 * time.Millisecond
	// checkpointEvery is how often a named subscription is saved over gRPC.
	checkpointEvery = time.Second
)

// grpcFeed subscribes as docs/feeds.md tells other languages to, with the generated stubs alone.
type grpcFeed struct {
	ctx     context.Context
	via     *connection
	options client.SubscribeOptions
	request *quarryv1.SubscribeRequest
	token   uint64

	servers    []string
	turn       int
	stream     quarryv1.FeedService_SubscribeClient // nil between calls
	hangUp     context.CancelFunc
	reconnects uint64
	saved      time.Time
	changes    []region.Change
}

func subscribeOverGRPC(ctx context.Context, via *connection, options client.SubscribeOptions) (feed, error) {
	var token uint64
	if options.Name != "" {
		named, err := via.client.ResumeSubscription(ctx, options.Name)
		if err != nil {
			return nil, err
		}
		options.Range, options.After, token = named.Range, named.Checkpoint, named.FencingToken
	}
	return &grpcFeed{
		ctx: ctx, via: via, options: options, token: token, turn: int(rand.Int32()), hangUp: func() {}, saved: time.Now(),
		request: &quarryv1.SubscribeRequest{Range: wire.RangeToProto(options.Range), After: uint64(options.After), Contents: options.Contents},
	}, nil
}

func (f *grpcFeed) After() region.Timestamp { return f.options.After }
func (f *grpcFeed) Reconnects() uint64      { return f.reconnects }

func (f *grpcFeed) Close() error {
	f.hangUp()
	return nil
}

func (f *grpcFeed) Next() (client.Batch, error) {
	if err := f.checkpoint(); err != nil && !refusal.Retryable(err) {
		return client.Batch{}, err
	}
	for {
		response, err := f.receive()
		if err == nil {
			return f.batchOf(response), nil
		}
		f.hangUp()
		f.stream = nil
		f.reconnects++
		if !refusal.Retryable(err) {
			return client.Batch{}, refusal.From(err)
		}
		if !pause(f.ctx, retryPause) {
			return client.Batch{}, f.ctx.Err()
		}
	}
}

func (f *grpcFeed) checkpoint() error {
	if f.options.Name == "" || time.Since(f.saved) < checkpointEvery {
		return nil
	}
	f.saved = time.Now()
	// A feed must go on while the replicas are away.
	ctx, cancel := context.WithTimeout(f.ctx, retryPause)
	defer cancel()
	_, err := f.via.client.RenewSubscription(ctx, client.NamedSubscription{
		Name: f.options.Name, Range: f.options.Range, Checkpoint: region.Timestamp(f.request.GetAfter()), FencingToken: f.token,
	})
	return err
}

// receive returns the next message, and first calls the next server if there is no stream.
func (f *grpcFeed) receive() (*quarryv1.SubscribeResponse, error) {
	if f.stream == nil {
		if err := f.call(); err != nil {
			return nil, err
		}
	}
	defer time.AfterFunc(grpcSilence, f.hangUp).Stop()
	return f.stream.Recv()
}

func (f *grpcFeed) call() error {
	// The list is kept until each of its servers has been tried.
	if len(f.servers) == 0 || f.turn%len(f.servers) == 0 {
		listed, err := f.via.client.FeedServers(f.ctx)
		if len(listed) > 0 {
			f.servers = listed
		} else if len(f.servers) == 0 {
			return refusal.Unavailable.Because("no feed server is listed: %v", err)
		}
	}
	f.turn++
	server := f.servers[f.turn%len(f.servers)]
	merge.WitnessOf(f.ctx)(merge.Holdup{Server: server, Keys: f.options.Range, Why: "over gRPC", OpenedAt: time.Now()})
	conn, err := f.via.grpc.get(server, f.via.config.TLS)
	if err != nil {
		return err
	}
	var ctx context.Context
	ctx, f.hangUp = context.WithCancel(f.ctx)
	defer time.AfterFunc(grpcSilence, f.hangUp).Stop()
	subscribe := quarryv1.NewFeedServiceClient(conn).Subscribe
	if f.options.PreviousValues {
		subscribe = quarryv1.NewFeedServiceClient(conn).SubscribeWithPrevious
	}
	f.stream, err = subscribe(ctx, f.request)
	return err
}

// batchOf also notes where to resume.
func (f *grpcFeed) batchOf(response *quarryv1.SubscribeResponse) client.Batch {
	f.changes = f.changes[:0]
	for _, c := range response.GetChanges() {
		if f.request.GetContents() {
			if f.request.ContentsFrom != nil && bytes.Equal(c.GetKey(), f.request.GetContentsFrom()) {
				continue
			}
			f.request.ContentsFrom = append([]byte{}, c.GetKey()...)
		}
		f.changes = append(f.changes, region.Change{Key: c.GetKey(), Value: c.GetValue(), Deleted: c.GetDeleted(), Timestamp: region.Timestamp(c.GetTimestamp())})
		if before := c.GetBefore(); before != nil {
			f.changes[len(f.changes)-1].Before = &region.Before{Value: before.GetValue(), Existed: before.GetExisted()}
		}
	}
	if resolved := response.GetResolved(); resolved != 0 {
		f.request.After, f.request.Contents, f.request.ContentsFrom = resolved, false, nil
	}
	f.request.After = max(f.request.GetAfter(), response.GetAfter(), response.GetContentsAt())
	return client.Batch{Changes: f.changes, Resolved: region.Timestamp(response.GetResolved())}
}

// pause reports whether ctx outlasted it.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
