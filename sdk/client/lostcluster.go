package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
)

// lostClusters are those that a cluster was restored from, and the other restores of them that it knows of.
type lostClusters struct {
	ids      []uint64
	replicas []string
}

// includes says whether a replica is of one of them, or of a cluster that was restored from one.
func (l lostClusters) includes(status *quarryv1.StatusResponse) bool {
	return slices.ContainsFunc(l.ids, func(id uint64) bool { return id == status.GetClusterId() || slices.Contains(status.GetAncestors(), id) })
}

// checkStopped fails if one of their replicas answers. A store that was left out may still confirm writes there, so its keys must not be made anew.
func (c *Client) checkStopped(ctx context.Context, lost lostClusters) error {
	asking, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	var all sync.WaitGroup
	running := make([]string, len(lost.replicas))
	for i, address := range lost.replicas {
		all.Go(func() {
			_ = c.callAt(asking, framed.Target{Address: address}, func(ctx context.Context, conn *grpc.ClientConn) error {
				status, err := quarryv1.NewClusterServiceClient(conn).Status(ctx, new(quarryv1.StatusRequest))
				if status.GetClusterId() != c.ClusterID() && status.GetClusterId() != 0 && lost.includes(status) {
					running[i] = address
				}
				return err
			})
		})
	}
	all.Wait()
	if address := cmp.Or(running...); address != "" {
		return fmt.Errorf("%w: no keys are made anew, since the cluster that this one was restored from, or another restore of it, still runs at %s, and a store may serve them there: "+
			"stop its replicas for good, and try again", ErrInvalid, address)
	}
	return context.Cause(ctx)
}
