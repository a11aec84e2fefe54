package sinks

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sink"
	"quarry.example/quarry/server/test/harness"
)

func TestASinkThatReachesNoFeedServerTakesNothingOver(t *testing.T) {
	t.Parallel()
	c, feed, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out")
	healthy, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	feed.Kill()
	runUntilARetry(t, c, func() {})
	_, err = c.Client.RenewSubscription(t.Context(), healthy)
	require.NoError(t, err)
}

func TestASinkThatReachesNoFeedServerJoinsNoGroup(t *testing.T) {
	t.Parallel()
	c, feed, _ := harness.StartFed(t, "", 1)
	c.Quarry("subscription", "create", "out", "--split-at=m")
	feed.Kill()
	runUntilARetry(t, c, func() {
		listed, err := c.Client.Subscription(t.Context(), "out")
		assert.NoError(t, err)
		assert.Empty(t, listed.Workers)
	})
}

// runUntilARetry runs a sink until it says that it will try again, and calls look before it stops it.
func runUntilARetry(t *testing.T, c *harness.Rig, look func()) {
	hasty, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: 3 * time.Second})
	require.NoError(t, err)
	defer hasty.Close()
	ctx, stop := context.WithTimeout(t.Context(), harness.Patience)
	defer stop()
	log := onEachLine(func(line []byte) {
		if bytes.Contains(line, []byte(`msg="trying again"`)) {
			look()
			stop()
		}
	})
	to, _, err := sink.Config{URL: t.TempDir(), Subscription: "out"}.Destination()
	require.NoError(t, err)
	second := sink.Sink{Client: hasty, Name: "out", To: to, Logger: slog.New(slog.NewTextHandler(log, nil))}
	require.ErrorIs(t, second.Run(ctx), context.Canceled)
}
