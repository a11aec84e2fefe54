package admin

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/changefeed/shelf"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/server/internal/feed/hosted"
	"quarry.example/quarry/server/internal/sink"
)

const (
	// maxEncoders is how many of its consumers' batches a feed server encodes at once. Each is written in pieces.
	maxEncoders, pieceBytes = 2, 64 << 10
	// resolvedEvery is also how often a stream with nothing to say shows that it is alive.
	resolvedEvery = time.Second
	// lastWords is how long a stream that has ended waits for its consumer to take the cause.
	lastWords = 10 * time.Second
	// behalfVersion is the first cluster version at which every replica knows for whom a feed server calls.
	behalfVersion = 8
)

// consumers serves named subscriptions over HTTP. It is a subscriber like any other, so it finds each shard's servers, and
// moves on from one that fails. It keeps nothing: a consumer that loses this server goes on at any other.
type consumers struct {
	*Server
	host     *hosted.Host
	cluster  *client.Client
	encoders chan struct{}
	upgraded atomic.Bool
}

func (s *Server) handleConsumers(host *hosted.Host) {
	c := &consumers{Server: s, host: host, cluster: host.Client, encoders: make(chan struct{}, maxEncoders)}
	s.handle("GET /v1/subscriptions/{rest...}", security.OpSubscribe, named("/changes", c.route(c.stream)))
	s.handle("POST /v1/subscriptions/{rest...}", security.OpSubscribe, named("/confirm", s.limited(c.route(c.confirm))))
	// Otherwise the list's path would be sent on to those.
	s.handle("/v1/subscriptions", security.OpBrowse, http.NotFoundHandler())
}

// named finds the subscription's name in a path with the given end. A pattern's wildcard would not match a name that is one slash.
func named(end string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, found := strings.CutSuffix(r.PathValue("rest"), end)
		if r.SetPathValue("name", name); found {
			next.ServeHTTP(w, r)
		} else {
			http.Error(w, "a subscription has GET /v1/subscriptions/NAME/changes and POST /v1/subscriptions/NAME/confirm", http.StatusNotFound)
		}
	})
}

// pointToFeedServers is for a replica's port.
func (s *Server) pointToFeedServers() {
	s.handle("/v1/subscriptions/{name}/{rest...}", security.OpBrowse, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this is a replica, and subscriptions are consumed at a feed server's --http port", http.StatusNotFound)
	}))
}

// route runs serve on the caller's behalf, and answers with its error as the other routes would.
func (c *consumers) route(serve func(context.Context, http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := security.PeerOf(r.Context())
		ctx := security.OnBehalfOf(r.Context(), caller)
		err := c.checkUpgraded(ctx)
		if err == nil {
			err = serve(ctx, w, r)
		}
		if err != nil {
			security.LogHTTPDenial(r, caller, err)
			runtime.HTTPError(runtime.NewServerMetadataContext(r.Context(), runtime.ServerMetadata{}), c.json, jsonFormat, w, r, screened(r, err))
		}
	})
}

func screened(r *http.Request, err error) *refusal.Error {
	return refusal.From(security.PeerOf(r.Context()).Limits.ScreenFeedEnd(err))
}

func (c *consumers) checkUpgraded(ctx context.Context) error {
	if c.config.TLS == nil || c.upgraded.Load() {
		return nil
	}
	version, err := c.cluster.Version(ctx)
	if err == nil && version < behalfVersion {
		return refusal.NotReady.Because(`consuming over HTTP needs every replica to run the new version of Quarry: "quarry status" shows which do not`)
	}
	c.upgraded.Store(err == nil)
	return err
}

func (c *consumers) confirm(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	const longestBody = 1 << 10
	body, err := io.ReadAll(io.LimitReader(withoutBOM(r.Body), longestBody))
	if err != nil {
		return err
	}
	// The body is the receipt, or any object that has it, such as its whole line.
	line := struct{ Receipt json.RawMessage }{body}
	_ = json.Unmarshal(body, &line)
	var receipt sink.Receipt
	if err := receipt.UnmarshalText(line.Receipt); err != nil {
		return refusal.Invalid.If(err)
	} else if err := receipt.Confirm(ctx, c.cluster, r.PathValue("name")); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = io.WriteString(w, "{}\n") // It fails only if the consumer has gone.
	return nil
}

// subscribe takes the subscription over. With a receipt it confirms that instead, and begins there under the same token, so that a
// consumer which reconnects learns if it has been replaced.
func (c *consumers) subscribe(ctx context.Context, r *http.Request) (*client.Subscription, error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	typed := query.Get("receipt")
	if query.Del("receipt"); err != nil || len(query) > 0 || r.Method != http.MethodGet {
		return nil, refusal.Invalid.Because("the changes are asked for by GET, and its only parameter is receipt")
	}
	name := r.PathValue("name")
	var from sink.Receipt
	if typed == "" {
		from.Token, err = c.takeOver(ctx, name)
	} else if err = refusal.Invalid.If(from.UnmarshalText([]byte(typed))); err == nil {
		err = from.Confirm(ctx, c.cluster, name)
	}
	if err != nil {
		return nil, err
	}
	// The replicas have refused a receipt that may be a lost cluster's.
	return c.cluster.Subscribe(ctx, client.SubscribeOptions{
		Name: name, After: from.Checkpoint, ClusterID: c.cluster.ClusterID(), FencingToken: from.Token, ManualCheckpoint: true, ResolvedEvery: resolvedEvery,
	})
}

// takeOver tries only once. Whoever came between may be the same consumer, which has given up on this server.
func (c *consumers) takeOver(ctx context.Context, name string) (token uint64, err error) {
	named, err := c.cluster.Subscription(ctx, name)
	if err == nil {
		named, err = c.cluster.TakeOver(ctx, named)
	}
	if errors.Is(err, client.ErrFenced) {
		return 0, refusal.Unavailable.Because("another request has just taken the subscription %q over: ask again to replace that one", name)
	}
	return named.FencingToken, err
}

func (c *consumers) stream(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	ctx, guest, err := c.host.Admit(ctx, security.PeerOf(ctx).Holder())
	if err != nil {
		return err
	}
	defer guest.Close()
	feed, err := c.subscribe(ctx, r)
	if err != nil {
		return err
	}
	defer feed.Close()
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("Cache-Control", "no-store")
	out := &lineWriter{to: w, control: http.NewResponseController(w)}
	defer out.keepAlive(feed.Context())()
	err = guest.Pass(feed.Next, func(batch *client.Batch) error { return c.send(feed, guest.Shelf, batch, out) })
	// A line with an error is final, and this consumer should try another server.
	if errors.Is(err, shelf.ErrNotKept) {
		c.config.Logger.Warn("broke off a consumer's stream: mend the disk of --data, or raise --memory", "subscription", r.PathValue("name"), "error", err)
	}
	if cause := screened(r, err); !refusal.Retryable(cause) && ctx.Err() == nil {
		_ = out.writeLine(map[string]string{"error": cause.Error()})
	}
	// A feed has no good end, so the response must not seem whole.
	panic(http.ErrAbortHandler)
}

func (c *consumers) send(feed *client.Subscription, values *shelf.Shelf, batch *client.Batch, out *lineWriter) error {
	length := values.Bytes()
	for _, change := range batch.Changes {
		length += change.Size()
	}
	open := func(given []byte) ([]byte, sink.Pieces) { return c.open(values.Open(given)) }
	return out.write(func(w io.Writer) error {
		c.encoders <- struct{}{}
		defer func() { <-c.encoders }()
		pieces := bufio.NewWriterSize(betweenTurns{w, c.encoders}, min(pieceBytes, length+1<<10))
		for i := range batch.Changes {
			if err := sink.WriteChangeFrom(pieces, &batch.Changes[i], open); err != nil {
				return err
			}
		}
		if batch.Resolved != 0 {
			line := sink.ResolvedLine(batch.Resolved)
			line.Receipt = &sink.Receipt{Checkpoint: batch.Resolved, Token: feed.FencingToken()}
			_ = sink.NewEncoder(pieces).Encode(line) // Flush fails too.
		}
		return pieces.Flush()
	})
}

// open returns a value, or else its pieces. Their reader has a turn, and gives that up while it waits for the disk.
func (c *consumers) open(value shelf.Value) ([]byte, sink.Pieces) {
	if whole, inMemory := value.Whole(); inMemory {
		return whole, nil
	}
	return nil, func(use func([]byte) error) error {
		<-c.encoders
		defer func() { c.encoders <- struct{}{} }()
		return value.EachPiece(func(piece []byte) error {
			c.encoders <- struct{}{}
			defer func() { <-c.encoders }()
			return use(piece)
		})
	}
}

// betweenTurns gives up its turn while it writes, so that a consumer which reads nothing holds up no other.
type betweenTurns struct {
	to    io.Writer
	turns chan struct{}
}

func (b betweenTurns) Write(piece []byte) (int, error) {
	<-b.turns
	defer func() { b.turns <- struct{}{} }()
	return b.to.Write(piece)
}

// lineWriter sends whole lines at once.
type lineWriter struct {
	control *http.ResponseController

	mu    sync.Mutex
	to    io.Writer
	wrote time.Time
}

func (l *lineWriter) write(lines func(io.Writer) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := lines(l.to); err != nil {
		return err
	}
	l.wrote = time.Now()
	return l.control.Flush()
}

func (l *lineWriter) writeLine(line any) error {
	return l.write(func(w io.Writer) error { return json.NewEncoder(w).Encode(line) })
}

// keepAlive writes an empty object into each silence, so that a consumer can tell a feed that is held up from a server that
// has frozen. Once the feed has ended, it frees any write that the consumer does not take.
func (l *lineWriter) keepAlive(feed context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(feed)
	var running sync.WaitGroup
	running.Go(func() {
		<-ctx.Done()
		_ = l.control.SetWriteDeadline(time.Now().Add(lastWords))
	})
	running.Go(func() {
		for alive := true; alive; alive = wake.Sleep(ctx, resolvedEvery) {
			l.mu.Lock()
			silent := time.Since(l.wrote) > 2*resolvedEvery
			l.mu.Unlock()
			if silent {
				_ = l.writeLine(struct{}{}) // A consumer that has gone ends the request's context.
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
