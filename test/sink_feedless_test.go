package test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/sink"
)

func TestASinkThatReachesNoFeedServerTakesNothingOver(t *testing.T) {
	t.Parallel()
	c, feed, _ := startFed(t, "", 1)
	c.quarry("subscription", "create", "out")
	healthy, err := c.Client.ResumeSubscription(t.Context(), "out")
	require.NoError(t, err)
	feed.Kill()
	hasty, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: 3 * time.Second})
	require.NoError(t, err)
	defer hasty.Close()
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	log := onEachLine(func(line []byte) {
		if bytes.Contains(line, []byte(`msg="trying again"`)) {
			stop()
		}
	})
	second := sink.Sink{Client: hasty, Name: "out", To: &witness{cluster: c}, Logger: slog.New(slog.NewTextHandler(log, nil))}
	require.ErrorIs(t, second.Run(ctx), context.Canceled)
	_, err = c.Client.RenewSubscription(t.Context(), healthy)
	require.NoError(t, err)
}
