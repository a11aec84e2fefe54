package cli

import (
	"context"
	"time"

	"quarry.example/quarry/client"
)

// clusterClock tells the cluster's time, by which its answers are dated. It is the offset from this machine's.
type clusterClock time.Duration

func (c clusterClock) now() time.Time { return time.Now().Add(time.Duration(c)) }

func (c clusterClock) ago(t time.Time) string {
	return max(0, c.now().Sub(t)).Round(time.Second).String() + " ago"
}

// withClock is withClient for a command that works out how old something is.
func (f *clusterFlags) withClock(ctx context.Context, env *Env, work func(*client.Client, clusterClock) error) error {
	return f.withClient(env, func(c *client.Client) error {
		offset, err := c.ClockOffset(ctx)
		if err != nil {
			return err
		}
		return work(c, clusterClock(offset))
	})
}
