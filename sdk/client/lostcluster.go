package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
)

// lostCluster is the one that a cluster was restored from.
type lostCluster struct {
	id       uint64
	replicas []string
}

// checkStopped fails if one of its replicas answers. A store that was left out may still confirm writes there, so its keys must not be made anew.
func (c *Client) checkStopped(ctx context.Context, lost lostCluster) error {
	asking, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	var all sync.WaitGroup
	running := make([]string, len(lost.replicas))
	for i, address := range lost.replicas {
		all.Go(func() {
			_ = c.callAt(asking, framed.Target{Address: address}, func(ctx context.Context, conn *grpc.ClientConn) error {
				status, err := quarryv1.NewClusterServiceClient(conn).Status(ctx, new(quarryv1.StatusRequest))
				if status.GetClusterId() == lost.id {
					running[i] = address
				}
				return err
			})
		})
	}
	all.Wait()
	if address := cmp.Or(running...); address != "" {
		return fmt.Errorf("%w: no keys are made anew, since the cluster that this one was restored from still runs at %s, and a store may serve them there: "+
			"stop its replicas for good, and try again", ErrInvalid, address)
	}
	return context.Cause(ctx)
}
