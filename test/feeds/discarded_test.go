package feeds

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/localcluster"
	"quarry.example/quarry/server/test/harness"
	"quarry.example/quarry/storefeed"
)

// discarding is a cluster with a short retention window and a feed server with a small log. Its first
// store owns every key.
type discarding struct {
	*harness.Rig
	first, second *harness.Node
	keys          [][]byte
}

func startDiscarding(t *testing.T) *discarding {
	d := &discarding{Rig: harness.StartCluster(t, localcluster.Config{Replicas: 1, Unpinned: true})}
	d.first, d.second = d.StartNode(1), d.StartNode(2)
	d.first.Lead(storefeed.Handover{}, 1)
	_, err := d.Spawn(localcluster.Spec{Role: localcluster.RoleFeed, Args: func(p *localcluster.Process) []string {
		return []string{"feed", "--listen", p.Addr, "--http", p.HTTPAddr, "--data", p.DataDir, "--endpoints", d.Endpoints()[0], "--log-memory=1MiB", "--log-disk=1MiB"}
	}})
	require.NoError(t, err)
	for i := range 500 {
		d.keys = append(d.keys, fmt.Appendf(nil, "key%03d", i))
	}
	d.write()
	return d
}

// write gives each key two new versions, which are more than the log and a subscriber's credit hold.
func (d *discarding) write() region.Timestamp {
	d.first.Put(make([]byte, 8<<10), d.keys...)
	return d.first.Put(make([]byte, 8<<10), d.keys...)
}

// subscribe returns once a feed server has taken the subscription. Only then is the window made short.
func (d *discarding) subscribe(options client.SubscribeOptions) *client.Subscription {
	defer d.shortenWindow()
	return d.open(options)
}

// subscribeLive is subscribe that first waits for the keys to be captured, which may take longer than the short window.
func (d *discarding) subscribeLive(options client.SubscribeOptions) *client.Subscription {
	defer d.shortenWindow()
	feed := d.open(options)
	_, err := harness.ReadThrough(feed, d.first.Timestamp())
	require.NoError(d.T, err)
	return feed
}

func (d *discarding) shortenWindow() {
	require.NoError(d.T, d.Client.SetRetentionLimits(d.T.Context(), time.Second, 0))
}

func (d *discarding) open(options client.SubscribeOptions) *client.Subscription {
	ctx, cancel := context.WithTimeout(d.T.Context(), harness.Patience)
	d.T.Cleanup(cancel)
	options.Deduplicate = true
	feed, err := d.Client.Subscribe(ctx, options)
	require.NoError(d.T, err)
	d.T.Cleanup(func() { _ = feed.Close() })
	return feed
}

func TestHistoryThatAnEarlierOwnerDiscardedIsNoSilentGap(t *testing.T) {
	t.Parallel()
	all, half := region.Range{}, region.Range{Start: []byte("key250")}
	for name, discard := range map[string]func(d *discarding, last region.Timestamp){
		"a move": func(d *discarding, last region.Timestamp) {
			d.first.DiscardThrough(last)
			d.first.Move(all, d.second, 2)
		},
		"a move there and back": func(d *discarding, last region.Timestamp) {
			d.first.Move(all, d.second, 2)
			d.second.DiscardThrough(last)
			d.second.Move(all, d.first, 3)
		},
		"a split and a merge": func(d *discarding, last region.Timestamp) {
			d.first.Move(half, d.second, 2)
			d.second.DiscardThrough(last)
			d.second.Move(half, d.first, 3)
			d.first.Lead(d.first.Feed.Release(all), 4)
		},
	} {
		for reader, options := range map[string]client.SubscribeOptions{"changes": {}, "contents": {Contents: true}} {
			t.Run(name+" beside a slow reader of "+reader, func(t *testing.T) {
				t.Parallel()
				d := startDiscarding(t)
				feed := d.subscribe(options)
				last := d.write()
				discard(d, last)
				changes, err := harness.ReadThrough(feed, last)
				require.ErrorIs(t, err, client.ErrExpired, "resolved after %d changes", changes)
			})
		}
	}
}

func TestHistoryDiscardedDuringAReadIsNoSilentGap(t *testing.T) {
	t.Parallel()
	d := startDiscarding(t)
	one := region.Range{End: d.keys[1]}
	d.subscribeLive(client.SubscribeOptions{Range: one})
	d.first.Reading.Lock()
	feed := d.subscribe(client.SubscribeOptions{Range: one, Contents: true})
	last := d.first.Put(nil, d.keys[0])
	d.first.DiscardThrough(last)
	d.first.Reading.Unlock()
	changes, err := harness.ReadThrough(feed, last)
	require.ErrorIs(t, err, client.ErrExpired, "resolved after %d changes", changes)
}

func TestHistoryDiscardedBeforeItWasCapturedIsNoSilentGap(t *testing.T) {
	t.Parallel()
	d := startDiscarding(t)
	feed := d.subscribeLive(client.SubscribeOptions{})
	d.first.Stop()
	last := d.write()
	d.first.DiscardThrough(last)
	d.first.Move(region.Range{}, d.second, 2)
	changes, err := harness.ReadThrough(feed, last)
	require.ErrorIs(t, err, client.ErrExpired, "resolved after %d changes", changes)
}
