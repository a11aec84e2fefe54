package sink

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
)

const requestTimeout = 30 * time.Second

var errStatus = errors.New("the webhook answered")

// webhook posts lines, one request at a time for each part.
type webhook struct {
	url      string
	header   http.Header
	maxBytes int
	client   *http.Client
	logger   *slog.Logger
}

func newWebhook(address string, config Config) *webhook {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = config.TLS, region.MaxSubscriptionParts
	// A redirect would be followed with a GET, whose success says nothing of the changes.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	header := http.Header{"Content-Type": {"application/x-ndjson"}, "Quarry-Subscription": {url.PathEscape(config.Subscription)}}
	maps.Copy(header, config.Header)
	return &webhook{
		url: address, header: header, maxBytes: config.MaxBytes, logger: config.Logger,
		client: &http.Client{Transport: transport, Timeout: requestTimeout, CheckRedirect: stay},
	}
}

func (*webhook) Open(context.Context, region.Timestamp, func() error) error { return nil }
func (*webhook) Sync(context.Context) error                                 { return nil }
func (w *webhook) ForPart(int) (Destination, bool)                          { return w, false }
func (w *webhook) Close()                                                   { w.client.CloseIdleConnections() }

func (w *webhook) Write(ctx context.Context, changes []region.Change) error {
	for len(changes) > 0 {
		var body bytes.Buffer
		count, lines := 0, NewEncoder(&body)
		for ; count < len(changes); count++ {
			before := body.Len()
			if err := lines.Encode(ChangeLine(changes[count])); err != nil {
				return err
			}
			if count > 0 && body.Len() > w.maxBytes {
				body.Truncate(before)
				break
			}
		}
		if err := w.postChanges(ctx, body.Bytes(), changes[:count]); err != nil {
			return err
		}
		changes = changes[count:]
	}
	return nil
}

// postChanges halves a request that is refused, which finds the change at fault, or a length that is taken.
func (w *webhook) postChanges(ctx context.Context, body []byte, changes []region.Change) error {
	err := w.post(ctx, body)
	switch {
	case !errors.Is(err, errStatus):
		return err
	case len(changes) == 1:
		return refused(&changes[0], err)
	}
	if err := w.Write(ctx, changes[:len(changes)/2]); err != nil {
		return err
	}
	return w.Write(ctx, changes[len(changes)/2:])
}

func (w *webhook) Mark(ctx context.Context, resolved region.Timestamp) error {
	var body bytes.Buffer
	if err := NewEncoder(&body).Encode(ResolvedLine(resolved)); err != nil {
		return err
	}
	return w.post(ctx, body.Bytes())
}

func (w *webhook) post(ctx context.Context, body []byte) error {
	return retry(ctx, w.logger, "the webhook", func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
		if err != nil {
			return backoff.Permanent(err)
		}
		maps.Copy(request.Header, w.header)
		response, err := w.client.Do(request)
		if err != nil {
			return errors.Unwrap(err) // The URL may hold a secret.
		}
		defer response.Body.Close()
		said, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
		err = fmt.Errorf("%w %s: %.200q", errStatus, response.Status, bytes.TrimSpace(said))
		switch code := response.StatusCode; {
		case code/100 == 2:
			return nil
		case code/100 == 5, code == http.StatusRequestTimeout, code == http.StatusTooManyRequests:
			return err
		default:
			return backoff.Permanent(err)
		}
	})
}
