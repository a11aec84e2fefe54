package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/net/http2"

	"quarry.example/quarry/region"
)

// silence is how long a webhook or PostgreSQL may neither get on with a request nor answer it.
const silence = 30 * time.Second

// triesAtALength is how often a request fails quickly before its length is suspected.
const triesAtALength = 3

var errSilent = fmt.Errorf("no answer for %v", silence)

// webhook posts lines, one request at a time for each part. Only the receiver can refuse one that comes late, so each
// has a sequence number above that of all the part's earlier ones.
type webhook struct {
	Config
	url    *url.URL
	source Source
	part   int
	// admitted says that the last probe was taken.
	admitted bool

	run      region.Timestamp
	owns     func() error
	requests uint64
	portion  portion
	// failures counts the quick ones since changes were last taken.
	failures int
	throttle throttle
	// transport is nil until a request needs it.
	transport *http.Transport
}

func (w *webhook) ForPart(index int) (Destination, bool) {
	return &webhook{Config: w.Config, url: w.url, source: w.source, part: index}, false
}

// Check posts no lines, with a sequence number below every other. A receiver may make anything of that, so it
// counts against it only if it cannot be reached, or turns the sender or the path away.
func (w *webhook) Check(ctx context.Context, source Source) error {
	w.source = source
	_, err := w.probe(ctx)
	return err
}

// probe returns the receiver's answer to an empty request, and notes whether that has admitted the sender.
func (w *webhook) probe(ctx context.Context) (answer, err error) {
	probe := &webhook{Config: w.Config, url: w.url, source: w.source, owns: func() error { return nil }}
	defer probe.Close()
	err = retry(ctx, w.Logger, "the webhook", func() error {
		var reached atomic.Bool
		answer = probe.post(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { reached.Store(true) }}), nil)
		if reached.Load() && isReceivers(answer) && !isAny(answer, turnedAway) {
			return nil
		}
		return answer
	})
	// A receiver that heeds sequence numbers refuses this one with 409.
	w.admitted = answer == nil || errors.Is(answer, status(http.StatusConflict))
	return answer, err
}

// ID leaves out the URL's user and password. A query may choose the receiver, so it counts.
func (w *webhook) ID() uint64 {
	return destinationID(w.url.Scheme + "://" + strings.ToLower(w.url.Host) + w.url.RequestURI())
}

// isReceivers says whether an error is what the receiver made of a request. In TLS 1.3 a certificate is refused after the handshake too.
func isReceivers(err error) bool {
	return errors.As(err, new(status)) || errors.As(err, new(http2.StreamError)) || errors.Is(err, io.EOF) || errors.Is(err, errSilent)
}

func (w *webhook) Open(_ context.Context, run region.Timestamp, owns func() error) error {
	w.run, w.owns, w.portion = run, owns, portion{bytes: w.MaxBytes, most: w.MaxBytes, budget: silence * 3 / 4}
	return owns()
}

func (*webhook) Marked() region.Timestamp                     { return 0 }
func (*webhook) Covers(region.Change) bool                    { return false }
func (*webhook) Sync(context.Context, region.Timestamp) error { return nil }

func (w *webhook) Close() {
	if w.transport != nil {
		w.transport.CloseIdleConnections()
		w.transport = nil
	}
}

func (w *webhook) Write(ctx context.Context, changes []region.Change) error {
	return inPortions(ctx, w.Logger, "the webhook", changes, w.writePortion)
}

// writePortion halves a request that is rejected, is slow or keeps failing, which finds the change at fault, or a length that the webhook gets through.
func (w *webhook) writePortion(ctx context.Context, changes []region.Change) (int, error) {
	var body bytes.Buffer
	count := 0
	for ; count < len(changes); count++ {
		before := body.Len()
		w.source.Format.writeChanges(&body, changes[count:count+1])
		if count > 0 && body.Len() > w.throttle.limit(w.portion.bytes) {
			body.Truncate(before)
			break
		}
	}
	began := time.Now()
	err := w.post(ctx, body.Bytes())
	switch {
	case err == nil:
		if count < len(changes) {
			w.portion.taken(time.Since(began))
		}
		w.throttle.taken(body.Len())
		w.failures = 0
		return count, nil
	case errors.Is(err, status(http.StatusTooManyRequests)):
		w.throttle.refused(count, body.Len())
		return 0, err
	case isAny(err, rejected) || time.Since(began) > w.portion.budget:
		return 0, w.portion.failed(changes[:count], body.Len(), time.Since(began), err)
	case count == 1: // Shortening has not helped.
		w.failures, w.portion.bytes = 0, w.portion.most
		return 0, err
	default:
		if w.failures++; w.failures%triesAtALength == 0 {
			err = w.portion.failed(changes[:count], body.Len(), triesAtALength*time.Since(began), err)
		}
		return 0, err
	}
}

func (w *webhook) Mark(ctx context.Context, resolved region.Timestamp) error {
	var body bytes.Buffer
	if err := NewEncoder(&body).Encode(ResolvedLine(resolved)); err != nil {
		return err
	}
	return retry(ctx, w.Logger, "the webhook", func() error { return w.post(ctx, body.Bytes()) })
}

// post makes one try.
func (w *webhook) post(ctx context.Context, body []byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	quiet := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer quiet.Stop()
	request := w.newRequest().WithContext(ctx)
	if request.ContentLength = int64(len(body)); len(body) > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(upload{bytes.NewReader(body), quiet}), nil }
		request.Body, _ = request.GetBody()
	}
	if w.transport == nil {
		w.transport = http.DefaultTransport.(*http.Transport).Clone()
		w.transport.TLSClientConfig = w.TLS.Clone()
	}
	// A redirect would be followed with a GET, whose success says nothing of the changes.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := (&http.Client{Transport: w.transport, CheckRedirect: stay}).Do(request)
	if err != nil {
		w.Close()                 // HTTP/2 would use the connection again, though it may be dead.
		return errors.Unwrap(err) // The URL may hold a secret.
	}
	defer response.Body.Close()
	said, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	if response.StatusCode/100 == 2 {
		return nil
	}
	if response.StatusCode == http.StatusConflict {
		if err := w.owns(); err != nil {
			return backoff.Permanent(err)
		}
	}
	return fmt.Errorf("%w: %.200q", status(response.StatusCode), bytes.TrimSpace(said))
}

func (w *webhook) newRequest() *http.Request {
	w.requests++
	header := http.Header{
		"Content-Type":           {"application/x-ndjson"},
		"Quarry-Subscription":    {url.PathEscape(w.Subscription)},
		"Quarry-Subscription-Id": {w.source.String()},
		"Quarry-Part":            {strconv.Itoa(w.part)},
		"Quarry-Sequence":        {fmt.Sprintf("%020d-%020d", w.run, w.requests)},
	}
	maps.Copy(header, w.Header)
	return &http.Request{Method: http.MethodPost, URL: w.url, Header: header, Host: header.Get("Host")}
}

// upload is a request's body, which puts off a timer for as long as it is being read.
type upload struct {
	body  io.Reader
	quiet *time.Timer
}

func (u upload) Read(into []byte) (int, error) {
	u.quiet.Reset(silence)
	return u.body.Read(into[:min(len(into), 32<<10)])
}
