package sinks

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/test/harness"
)

const sentElsewhere = "have gone to another destination or subscriber"

func TestASecondSinkThatIsAimedElsewhereIsRefused(t *testing.T) {
	t.Parallel()
	brokers, err := kfake.NewCluster(kfake.SeedTopics(1, "one", "two"))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	topic := func(name string) harness.Destination {
		return harness.Destination{Flags: []string{"--to=kafka://" + brokers.ListenAddrs()[0] + "/" + name}}
	}
	admit := func([]byte) int { return http.StatusOK }
	for name, both := range map[string]struct {
		parts         string
		first, second harness.Destination
	}{
		"a group's folders": {"--split-at=m", harness.ToFolder(t), harness.ToFolder(t)},
		"a group's topics":  {"--split-at=m", topic("one"), topic("two")},
		// An HTTPS port answers plain HTTP so.
		"a lone webhook": {"--parts=0", harness.ToWebhook(t, admit), harness.ToWebhook(t, func([]byte) int { return http.StatusBadRequest })},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _, store := harness.StartFed(t, "", 1)
			c.Quarry("subscription", "create", "out", both.parts)
			c.StartSink(both.first)
			goesOn := func() {
				written := store.Put(nil, []byte("z"))
				require.Eventually(t, func() bool { return c.Checkpoint() >= written }, harness.Patience, 10*time.Millisecond)
			}
			goesOn()
			_, await := c.SinkLog(both.second.Flags...)
			await(sentElsewhere)
			goesOn()
		})
	}
}

func TestADestinationChangesOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	for flag, parts := range map[string][]string{"--parts=0": nil, "--parts=1": {"part-00"}} {
		c, _, store := harness.StartFed(t, "", 1)
		c.Quarry("subscription", "create", "out", flag)
		first, second := harness.ToFolder(t, parts...), harness.ToFolder(t, parts...)
		running := c.StartSink(first)
		first.AwaitMarkers(t, store.Put(nil, []byte("a")))
		require.NoError(t, running.Cancel())
		_ = running.Wait()
		// This fences any save that the killed sink still had on its way.
		saved, err := c.Client.ResumeSubscription(t.Context(), "out")
		require.NoError(t, err)

		unsent := region.Change{Key: []byte("b"), Value: []byte("v"), Timestamp: store.Put([]byte("v"), []byte("b"))}
		c.StartSink(second, fmt.Sprint("--after=", saved.Checkpoint))
		second.Check(t, second.AwaitMarkers(t, unsent.Timestamp), []region.Change{unsent})
		_, await := c.SinkLog(first.Flags...)
		await(sentElsewhere)
	}
}

func TestASinkMarksNothingThatAnotherSubscriberTook(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	to := harness.ToFolder(t)
	running := c.StartSink(to)
	to.AwaitMarkers(t, store.Put(nil, []byte("a")))
	other, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	require.Error(t, running.Wait(), "until it ends, the folder may get the next change too")
	taken := client.NamedSubscription{Name: "out", Checkpoint: store.Put(nil, []byte("b")), FencingToken: other.FencingToken}
	_, err = c.Client.RenewSubscription(t.Context(), taken)
	require.NoError(t, err)
	_, await := c.SinkLog(to.Flags...)
	await(sentElsewhere)
	_, await = c.SinkLog(append(to.Flags, fmt.Sprint("--after=", taken.Checkpoint))...)
	await("may lack what came between")
}

func TestAStartInTheFutureEndsNoOtherSubscriber(t *testing.T) {
	t.Parallel()
	c, _, _ := harness.StartFed(t, "", 1)
	future := "--after=" + time.Now().Add(time.Hour).Format(time.RFC3339)
	for _, parts := range []string{"--parts=0", "--parts=1"} {
		c.Quarry("subscription", "create", parts[2:], parts)
		healthy, err := c.Client.ResumeSubscription(t.Context(), parts[2:])
		require.NoError(t, err)
		for _, command := range [][]string{{"sink", healthy.Name, "--to", t.TempDir(), future}, {"watch", "--name", healthy.Name, "--consume", future}} {
			harness.Fails(t, "is in the future", c.Aimed(command...)...)
			_, err = c.Client.RenewSubscription(t.Context(), healthy)
			require.NoError(t, err, command)
		}
	}
}

func TestAnEarlierDestinationIsGivenNoMarkerPastWhatItMissed(t *testing.T) {
	t.Parallel()
	c, _, store := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	var truth []region.Change
	first := harness.ToFolder(t)
	for _, to := range []harness.Destination{first, harness.ToFolder(t)} {
		running := c.StartSink(to, fmt.Sprint("--after=", c.Checkpoint()))
		to.AwaitMarkers(t, writeBoth(store, &truth))
		require.NoError(t, running.Cancel())
		_ = running.Wait()
		// This fences any save that the killed sink still had on its way.
		require.NoError(t, harness.ErrorOf(c.Client.ResumeSubscription(t.Context(), "out")))
	}
	_, await := c.SinkLog(append(first.Flags, fmt.Sprint("--after=", c.Checkpoint()))...)
	await("may lack what came between")

	after := fmt.Sprint("--after=", truth[0].Timestamp)
	c.Quarry("subscription", "create", "spare", after)
	c.Quarry("subscription", "drop", "out")
	c.Quarry("subscription", "create", "out", after)
	c.StartSink(first, after)
	first.Check(t, first.AwaitMarkers(t, writeBoth(store, &truth)), truth)
}
