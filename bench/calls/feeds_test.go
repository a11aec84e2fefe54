package calls

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/storeclient"
)

// backlog is a stretch of history, in which each of some keys all over the map was put twice. It is
// written once, and is then read to its end through each interface.
type backlog struct {
	*fixture
	name                string
	changes, valueBytes int
	after, until        region.Timestamp
}

// tally counts changes, and those of them that came with a previous value.
type tally struct{ changes, replaced int }

func (t *tally) add(replaced bool) {
	t.changes++
	if replaced {
		t.replaced++
	}
}

func (f *fixture) feeds() (calls []call) {
	for _, b := range []*backlog{
		{fixture: f, name: "short", changes: f.changes, valueBytes: 300},
		{fixture: f, name: "long", changes: max(f.changes/200, 2), valueBytes: 100_000},
	} {
		written := sync.OnceValue(b.write)
		for _, diff := range []bool{false, true} {
			want, name := tally{changes: b.changes}, b.name
			if diff {
				want.replaced, name = b.changes/2, name+"/diff"
			}
			for _, reader := range b.readers() {
				calls = append(calls, call{
					reader.name + "/" + name,
					func() error { return cmp.Or(written(), b.subscribeAnew(diff)) },
					func() error { got, err := reader.read(diff); return same(got, want, err) },
				})
			}
		}
	}
	return calls
}

// write puts rows of JSON text, whose lengths average valueBytes.
func (b *backlog) write() (err error) {
	ctx, cancel := context.WithTimeout(b.tb.Context(), patience)
	defer cancel()
	stores := storeclient.New(b.Client, nil)
	defer stores.Close()
	if b.after, err = b.Client.Timestamp(ctx); err != nil {
		return err
	}
	var writing errgroup.Group
	writing.SetLimit(256)
	for i := range b.changes / 2 {
		writing.Go(func() (err error) {
			random, key := rand.New(rand.NewPCG(*seed, uint64(i))), fmt.Appendf(b.key(b.spread(i)), "/%s/%d", b.name, i)
			for put := 0; put < 2 && err == nil; put++ {
				value := []byte("{")
				for length := random.IntN(2 * b.valueBytes); len(value) < length; {
					value = fmt.Appendf(value, `"column%d":"%x",`, random.IntN(100), random.Uint64())
				}
				_, err = stores.Put(ctx, key, append(value, `"last":0}`...))
			}
			return err
		})
	}
	if err = writing.Wait(); err == nil {
		b.until, err = b.Client.Timestamp(ctx)
	}
	return err
}

func (b *backlog) subscribeAnew(diff bool) error {
	if err := b.Client.DropSubscription(b.tb.Context(), "backlog"); err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err := b.Client.CreateSubscription(b.tb.Context(), client.NamedSubscription{Name: "backlog", Checkpoint: b.after, PreviousValues: diff})
	return err
}

type reader struct {
	name string
	read func(diff bool) (tally, error)
}

func (b *backlog) readers() []reader {
	return []reader{
		{"client/feed", b.byClient},
		{"grpc/feed", b.byGRPC},
		{"http/feed", b.byHTTP},
		{"quarry/watch", b.byWatch},
		{"quarry/sink/folder", b.byFolder},
		{"quarry/sink/webhook", b.byWebhook},
		{"quarry/sink/kafka", b.byKafka},
	}
}

func (b *backlog) byClient(diff bool) (got tally, err error) {
	feed, err := b.Client.Subscribe(b.tb.Context(), client.SubscribeOptions{After: b.after, PreviousValues: diff})
	if err != nil {
		return got, err
	}
	defer feed.Close()
	for batch := (client.Batch{}); err == nil && batch.Resolved < b.until; {
		batch, err = feed.Next()
		for _, c := range batch.Changes {
			got.add(c.Before != nil && len(c.Before.Value) > 0)
		}
	}
	return got, err
}

func (b *backlog) byGRPC(diff bool) (got tally, err error) {
	ctx, cancel := context.WithCancel(b.tb.Context())
	defer cancel()
	service := quarryv1.NewFeedServiceClient(b.dial(b.feed))
	subscribe := service.Subscribe
	if diff {
		subscribe = service.SubscribeWithPrevious
	}
	stream, err := subscribe(ctx, &quarryv1.SubscribeRequest{After: uint64(b.after)})
	for answer := new(quarryv1.SubscribeResponse); err == nil && answer.GetResolved() < uint64(b.until); {
		answer, err = stream.Recv()
		for _, c := range answer.GetChanges() {
			got.add(len(c.GetBefore().GetValue()) > 0)
		}
	}
	return got, err
}

// countLines reads lines of JSON until it has the backlog's changes, or they end. It does not decode them,
// which would take longer than what is timed.
func (b *backlog) countLines(from io.Reader, got *tally) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 1<<20), 1<<24)
	for got.changes < b.changes && lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), []byte(`{"key":`)) {
			got.add(bytes.Contains(lines.Bytes(), []byte(`"before":"`)))
		}
	}
	return lines.Err()
}

func (b *backlog) byHTTP(bool) (got tally, err error) {
	err = b.ask(b.feed, "/v1/subscriptions/backlog/changes", nil, func(body io.Reader) error { return b.countLines(body, &got) })
	return got, err
}

// running runs a command until read has returned, which is given its output.
func (b *backlog) running(line string, read func(ctx context.Context, stdout io.Reader) error) error {
	ctx, cancel := context.WithTimeout(b.tb.Context(), patience)
	defer cancel()
	var stderr output
	cmd := b.command(ctx, line)
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	err = read(ctx, stdout)
	cancel()
	_ = cmd.Wait() // It was killed.
	if err != nil {
		return fmt.Errorf("%w: %s", err, stderr.head)
	}
	return nil
}

func (b *backlog) byWatch(bool) (got tally, err error) {
	err = b.running("watch --name backlog", func(_ context.Context, stdout io.Reader) error { return b.countLines(stdout, &got) })
	return got, err
}

// sink runs one until it has saved a checkpoint past the backlog.
func (b *backlog) sink(to string) error {
	return b.running("sink backlog --resolved-every 50ms --to "+to, func(ctx context.Context, _ io.Reader) error {
		for {
			if saved, err := b.Client.Subscription(ctx, "backlog"); err != nil || saved.Checkpoint >= b.until {
				return err
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
}

func (b *backlog) byFolder(bool) (got tally, err error) {
	folder := b.tb.TempDir()
	defer os.RemoveAll(folder)
	if err := b.sink("file://" + folder); err != nil {
		return got, err
	}
	names, err := filepath.Glob(filepath.Join(folder, "[^.]*.jsonl"))
	for _, name := range names {
		text, readErr := os.ReadFile(name)
		err = cmp.Or(err, readErr, b.countLines(bytes.NewReader(text), &got))
	}
	return got, err
}

func (b *backlog) byWebhook(bool) (tally, error) {
	var changes, replaced atomic.Int64
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var got tally
		_ = b.countLines(r.Body, &got) // The count is then wrong.
		changes.Add(int64(got.changes))
		replaced.Add(int64(got.replaced))
	}))
	defer hook.Close()
	err := b.sink(hook.URL)
	return tally{int(changes.Load()), int(replaced.Load())}, err
}

// byKafka uses a stand-in for the brokers, in this process.
func (b *backlog) byKafka(bool) (got tally, err error) {
	brokers, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(8, "changes"))
	require.NoError(b.tb, err)
	defer brokers.Close()
	consumer, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.ConsumeTopics("changes"))
	require.NoError(b.tb, err)
	defer consumer.Close()
	err = b.running("sink backlog --to kafka://"+strings.Join(brokers.ListenAddrs(), ",")+"/changes", func(ctx context.Context, _ io.Reader) error {
		for got.changes < b.changes && ctx.Err() == nil {
			for _, record := range consumer.PollFetches(ctx).Records() {
				if hasHeader(record, "quarry-timestamp") {
					got.add(hasHeader(record, "quarry-before"))
				}
			}
		}
		return ctx.Err()
	})
	return got, err
}

func hasHeader(record *kgo.Record, key string) bool {
	return slices.ContainsFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == key && len(h.Value) > 0 })
}
