// Package delivery admits subscribers and sends them their messages, over gRPC and over the Go client's framed protocol.
// Packages session and proxy make the messages, and this one decides when.
//
// A subscriber's backlog stays in the shared log: a connection holds one send buffer at most, and nobody waits for one.
// Live subscribers are sent to in rounds. Those that are behind take permits, and never hold one while they wait for a store
// or a socket. Whoever is admitted has the memory to finish, but for a question about previous values, which gives way once it waits.
// A connection that fills the network yields to those that do not.
package delivery

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/feedconn"
	"quarry.example/quarry/internal/changefeed/merge"
	"quarry.example/quarry/internal/fairshare"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/feed/proxy"
	"quarry.example/quarry/server/internal/feed/session"
	"quarry.example/quarry/server/internal/feed/source"
)

// What is set aside for as long as a connection or a gRPC stream lasts. It includes goroutines, gRPC's and TLS's own buffers,
// and one narrow send buffer.
const connectionBytes, streamBytes = 48 << 10, 16 << 10

// Service admits subscribers, and sends them their messages.
type Service struct {
	quarryv1.UnimplementedFeedServiceServer

	source   *source.Source
	sessions *session.Registry
	proxies  *proxy.Hub
	host     *hosted.Host

	framedBuffers, grpcBuffers *sendBuffers
	permits                    *permits
	passes                     passes
	questions                  questions
	early                      earlyRounds

	// listing is held while the subscriptions are read from the replicas.
	listing sync.Mutex

	senderCount atomic.Int64
	// shedding is held by whoever gives memory back to the regions.
	shedding sync.Mutex
	// grpcStreams counts the subscribers on each gRPC connection.
	grpcMu      sync.Mutex
	grpcStreams map[grpcConn]int
}

// grpcConn names a connection. Another holder's may have its address before its last stream has ended.
type grpcConn struct {
	address  string
	claimant fairshare.Claimant
}

// New returns one that reaches the other servers through peers, and whose send buffers take under bufferBytes.
// With a nil host it serves no previous values over gRPC.
func New(sessions *session.Registry, peers *feedconn.Pool, host *hosted.Host, bufferBytes int64) *Service {
	s := &Service{
		source: sessions.Source, sessions: sessions, host: host, grpcStreams: map[grpcConn]int{}, permits: newPermits(), passes: make(passes, sparePasses),
		questions:     questions{held: map[fairshare.Claimant]int64{}},
		framedBuffers: newSendBuffers(bufferBytes/8, framedBytes), grpcBuffers: newSendBuffers(bufferBytes/4, 32<<10),
	}
	peers.OnChanges = s.source.Changed.Raise
	s.proxies = proxy.NewHub(sessions, peers, func(request *quarryv1.SubscribeRequest, from *session.Sender) (merge.Probe, error) {
		return s.newProbe(request, from)
	})
	return s
}

// Run does the chores of delivery until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var chores sync.WaitGroup
	defer chores.Wait()
	every := func(pause time.Duration, do func()) {
		chores.Go(func() {
			for alive := true; alive; alive = wake.Sleep(ctx, pause) {
				do()
			}
		})
	}
	every(0, func() { s.startRounds(ctx) })
	every(passEvery, s.passes.free)
}

// Describe fills in delivery's part of a status.
func (s *Service) Describe(status *quarryv1.FeedStatusResponse) {
	status.Subscribers, status.SentBytes = uint32(s.sessions.SubscriberCount.Load()), s.sessions.SentBytes.Load()
	status.HistoryReads, status.ImportedRanges = s.sessions.Past.Reads.Load(), uint32(s.proxies.PassedOn.Load())
}
