package feeds

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

// consumer reads the subscription "copy" over HTTP.
type consumer struct {
	t   *testing.T
	url string
}

func newConsumer(t *testing.T, server string) consumer {
	harness.SinkMetrics(t, server)
	return consumer{t, fmt.Sprintf("http://%s/v1/subscriptions/copy/", server)}
}

// read returns the keys of a new stream up to the first resolved line at or after a timestamp, and that line's receipt.
func (c consumer) read(receipt string, through region.Timestamp) (keys []string, last string) {
	response, err := http.Get(c.url + "changes?receipt=" + receipt)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	for lines := json.NewDecoder(response.Body); ; {
		var line struct {
			Key, Receipt string
			Resolved     region.Timestamp `json:",string"`
		}
		require.NoError(c.t, lines.Decode(&line))
		if line.Key != "" {
			keys = append(keys, line.Key)
		} else if line.Receipt != "" && line.Resolved >= through {
			return keys, line.Receipt
		}
	}
}

func (c consumer) confirm(receipt string) {
	response, err := http.Post(c.url+"confirm", "text/plain", strings.NewReader(receipt))
	require.NoError(c.t, err)
	defer response.Body.Close()
	said, _ := io.ReadAll(response.Body)
	require.Equal(c.t, http.StatusOK, response.StatusCode, "%s", said)
}

func TestAStreamBeginsAtItsReceiptThoughALaterOneWasConfirmed(t *testing.T) {
	t.Parallel()
	c, feed, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "copy")
	from := newConsumer(t, feed.HTTPAddr)
	_, backedUp := from.read("", store.Put([]byte("v"), []byte("a")))
	_, later := from.read(backedUp, store.Put([]byte("v"), []byte("b")))
	from.confirm(later)
	keys, _ := from.read(backedUp, store.Put([]byte("v"), []byte("c")))
	require.Subset(t, keys, []string{"b", "c"})
	require.NotContains(t, keys, "a")
}

func TestContentsDoNotFollowTheirConfirmedEnd(t *testing.T) {
	t.Parallel()
	// Each reads the contents and confirms their end, and returns the receipt to go on with, if any.
	for name, consume := range map[string]func(*harness.Rig, consumer) string{
		"going on with the receipt": func(_ *harness.Rig, from consumer) string {
			_, receipt := from.read("", 0)
			return receipt
		},
		"confirming it": func(_ *harness.Rig, from consumer) string {
			_, receipt := from.read("", 0)
			from.confirm(receipt)
			return ""
		},
		"in Go": func(c *harness.Rig, _ consumer) string {
			feed, err := c.Client.Subscribe(c.T.Context(), client.SubscribeOptions{Name: "copy"})
			require.NoError(c.T, err)
			defer feed.Close()
			require.NoError(c.T, harness.ErrorOf(harness.ReadThrough(feed, feed.After())))
			require.NoError(c.T, feed.Checkpoint(c.T.Context()))
			return ""
		},
	} {
		for _, start := range []string{"now", "the past"} {
			t.Run(name+", from "+start, func(t *testing.T) {
				t.Parallel()
				c, feed, store := harness.StartFed(t, "", 1)
				asked := client.NamedSubscription{Name: "copy", WithContents: true, Checkpoint: store.Put([]byte("v"), []byte("old"))}
				if start == "now" {
					asked.Checkpoint = 0
				}
				created, err := c.Client.CreateSubscription(t.Context(), asked)
				require.NoError(t, err)
				from := newConsumer(t, feed.HTTPAddr)
				keys, _ := from.read("", 0)
				require.Equal(t, []string{"old"}, keys, "reading confirms nothing")
				receipt := consume(c, from)
				keys, _ = from.read(receipt, store.Put([]byte("v"), []byte("new")))
				require.NotContains(t, keys, "old")
				require.Contains(t, keys, "new")
				// A program may take a feed that starts at the first checkpoint to have the contents.
				saved, err := c.Client.Subscription(t.Context(), "copy")
				require.NoError(t, err)
				require.Greater(t, saved.Checkpoint, created.Checkpoint)
			})
		}
	}
}

// A worker that finds its part at the first checkpoint may empty its copy.
func TestAPartThatIsAtItsFirstCheckpointBeginsWithItsContents(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	first := store.Put([]byte("v"), []byte("a"))
	c.Quarry("subscription", "create", "copy", "--contents", "--split-at=m", fmt.Sprint("--after=", first))
	for _, run := range []struct {
		contents int
		saves    bool
	}{{1, false}, {1, true}, {0, true}} {
		err := c.Client.Work(t.Context(), "copy", "w", func(ctx context.Context, part *client.SubscriptionPart) error {
			if part.Index > 0 {
				<-ctx.Done()
				return nil
			}
			feed, err := c.Client.Subscribe(ctx, client.SubscribeOptions{Name: "copy", Part: part, ManualCheckpoint: true})
			if err != nil {
				return err
			}
			defer feed.Close()
			changes, err := harness.ReadThrough(feed, feed.After()+1)
			if err != nil || (changes == 1) != (feed.After() == first) || changes > run.contents {
				return errors.Join(fmt.Errorf("%d changes came after %d, and the first checkpoint is %d", changes, feed.After(), first), err)
			}
			if !run.saves {
				return nil
			}
			return feed.Checkpoint(ctx)
		})
		require.NoError(t, err)
	}
}

// The subscription is created in the past, where the timestamp after its checkpoint may be a change's.
func TestContentsDoNotFollowAnEndThatWasNeverSaved(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	store.Put([]byte("1"), []byte("a"), []byte("b"))
	store.Timestamp()
	store.Timestamp()
	deleted := store.Delete([]byte("a"))
	last := store.Put([]byte("2"), []byte("b"))
	// read returns what comes up to the first resolved timestamp that reaches through.
	read := func(feed *client.Subscription, through region.Timestamp) (changes []string, resolved region.Timestamp) {
		for resolved < through {
			batch, err := feed.Next()
			require.NoError(t, err)
			for _, change := range batch.Changes {
				changes = append(changes, fmt.Sprintf("%s=%s", change.Key, change.Value))
			}
			resolved = batch.Resolved
		}
		return changes, resolved
	}
	for i, options := range []client.SubscribeOptions{{Deduplicate: true}, {Transactions: true}, {Deduplicate: true, PreviousValues: true}} {
		for checkpoint, throughNext := range map[region.Timestamp]int{deleted - 2: 2, deleted - 1: 3} {
			all := []string{"a=1", "b=1", "a=", "b=2"}
			options.Name, options.After, options.ManualCheckpoint = fmt.Sprint(i, "-", checkpoint), 0, true
			c.Quarry("subscription", "create", options.Name, "--contents", fmt.Sprint("--after=", checkpoint))
			first, err := c.Client.Subscribe(t.Context(), options)
			require.NoError(t, err)
			contents, end := read(first, 1)
			require.Equal(t, all[:2], contents)
			if checkpoint+1 == deleted {
				require.Equal(t, checkpoint, end, "no change is among the contents")
				contents, end = read(first, deleted)
				require.Equal(t, all[2:3], contents)
			}
			require.Equal(t, checkpoint+1, end)
			rest, _ := read(first, last)
			require.ElementsMatch(t, all[throughNext:], rest)
			require.NoError(t, first.Close())

			options.After = end
			second, err := c.Client.Subscribe(t.Context(), options)
			require.NoError(t, err)
			rest, _ = read(second, last)
			require.ElementsMatch(t, all[throughNext:], rest)
			require.NoError(t, second.Close())
		}
	}
}
