package feeds

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/internal/wake"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// cramped is a cluster whose one feed server has the least memory. Store 1 has the keys before "m", and store 2 the rest.
type cramped struct {
	*harness.Rig
	feed   *localcluster.Process
	stores [2]*harness.Node
	names  int
	// breaks counts the streams over HTTP that have broken off.
	breaks atomic.Int64
}

var secondHalf = region.Range{Start: []byte("m")}

func startCramped(t *testing.T) *cramped {
	c := &cramped{Rig: harness.StartCluster(t, localcluster.Config{Replicas: 1})}
	var err error
	c.feed, err = c.Spawn(localcluster.Spec{Role: localcluster.RoleFeed, Args: func(p *localcluster.Process) []string {
		return []string{"feed", "--data", p.DataDir, "--listen", p.Addr, "--http", p.HTTPAddr, "--endpoints", c.Endpoints()[0], "--memory", "512MiB"}
	}})
	require.NoError(t, err)
	harness.SinkMetrics(t, c.feed.HTTPAddr)
	for i, keys := range []region.Range{{End: secondHalf.Start}, secondHalf} {
		c.stores[i] = c.StartNode(uint64(i + 1))
		c.stores[i].Lead(storefeed.Handover{Range: keys}, 1)
	}
	return c
}

// source is any kind of subscriber's Next.
type source func() (client.Batch, error)

func (c *cramped) inGo(options client.SubscribeOptions) source {
	return c.inGoUntil(c.T.Context(), options)
}

func (c *cramped) inGoUntil(ctx context.Context, options client.SubscribeOptions) source {
	var feed *client.Subscription
	require.EventuallyWithT(c.T, func(t *assert.CollectT) {
		var err error
		feed, err = c.Client.Subscribe(ctx, options)
		require.NoError(t, err)
	}, harness.Patience, 10*time.Millisecond)
	return feed.Next
}

// overHTTP connects at once, and again whenever its stream breaks off.
func (c *cramped) overHTTP(options client.SubscribeOptions) source {
	c.names++
	named := client.NamedSubscription{Name: fmt.Sprint(c.names), Range: options.Range, Ranges: options.Ranges, Checkpoint: options.After, PreviousValues: options.PreviousValues}
	require.NoError(c.T, harness.ErrorOf(c.Client.CreateSubscription(c.T.Context(), named)))
	var receipt []byte
	connect := func() *bufio.Reader {
		for began := time.Now(); time.Since(began) < harness.Patience && wake.Sleep(c.T.Context(), 10*time.Millisecond); {
			url := fmt.Sprintf("http://%s/v1/subscriptions/%s/changes?receipt=%s", c.feed.HTTPAddr, named.Name, receipt)
			request, _ := http.NewRequestWithContext(c.T.Context(), http.MethodGet, url, nil)
			if response, err := http.DefaultClient.Do(request); err == nil && response.StatusCode == http.StatusOK {
				return bufio.NewReader(response.Body)
			} else if err == nil {
				_ = response.Body.Close()
			}
		}
		return nil
	}
	lines := connect()
	require.NotNil(c.T, lines, "the feed server does not accept a consumer")
	return func() (client.Batch, error) {
		for ; lines != nil; lines = connect() {
			text, err := lines.ReadBytes('\n')
			if err != nil {
				c.breaks.Add(1)
				continue
			}
			var line sink.Line
			if err := json.Unmarshal(text, &line); err != nil || bytes.HasPrefix(text, []byte(`{"error"`)) {
				return client.Batch{}, errors.Join(err, fmt.Errorf("%.200s", text))
			}
			if line.Receipt != nil {
				receipt, _ = line.Receipt.MarshalText()
			}
			return batchOf(&line), nil
		}
		return client.Batch{}, errors.New("the feed server does not take a consumer back")
	}
}

func batchOf(line *sink.Line) client.Batch {
	if line.Key == nil {
		return client.Batch{Resolved: line.Resolved}
	}
	parse := func(word *string) (data []byte) {
		if word != nil {
			data, _ = keytext.Parse(*word)
		}
		return data
	}
	c := region.Change{Key: parse(line.Key), Value: parse(line.Value), Deleted: line.Deleted, Timestamp: line.Timestamp, Before: new(region.Before)}
	if line.Before != nil {
		c.Before = &region.Before{Value: parse(*line.Before), Existed: true}
	}
	return client.Batch{Changes: []region.Change{c}}
}

// kinds returns a way to start each kind of subscriber to the keys that begin with a letter. The first three have previous values.
func (c *cramped) kinds(letter byte, after region.Timestamp) (all []func() (source, client.SubscribeOptions)) {
	whole := client.SubscribeOptions{Range: region.Range{Start: []byte{letter}, End: []byte{letter + 1}}, After: after}
	apart := client.SubscribeOptions{Ranges: prefixes(letter), After: after}
	ordered := whole
	ordered.Transactions = true
	overGRPC := func(options client.SubscribeOptions) source { return overGRPC(c.T, c.feed, options) }
	for _, previous := range []bool{true, false} {
		add := func(start func(client.SubscribeOptions) source, options client.SubscribeOptions) {
			options.PreviousValues = previous
			all = append(all, func() (source, client.SubscribeOptions) { return start(options), options })
		}
		add(c.inGo, whole)
		add(c.overHTTP, whole)
		add(overGRPC, whole)
		add(c.inGo, apart)
		add(c.overHTTP, apart)
		add(c.inGo, ordered)
	}
	return all
}

// prefixes returns as many ranges as a feed may have. They have every key that is a letter, an even byte below 128, and anything.
func prefixes(letter byte) (ranges []region.Range) {
	for i := range byte(region.MaxRanges) {
		ranges = append(ranges, region.Range{Start: []byte{letter, 2 * i}, End: []byte{letter, 2*i + 1}})
	}
	return ranges
}
