package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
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
// If the plan grants none, a backup may be tried out beside that replica, but not with a store that it has removed.
func (c *Client) checkStopped(ctx context.Context, lost lostClusters, grants bool, unrelated []string) error {
	var all sync.WaitGroup
	running, doubts := make([]string, len(lost.replicas)), make([]error, len(lost.replicas))
	for i, address := range lost.replicas {
		all.Go(func() {
			status, err := c.identify(ctx, address)
			if status.GetClusterId() != c.ClusterID() && status.GetClusterId() != 0 && lost.includes(status) {
				running[i] = address
			}
			if err != nil && !slices.Contains(unrelated, address) && !c.hasMemberAt(ctx, address) {
				doubts[i] = fmt.Errorf("%w, at %s: %s", ErrUnidentified, address, err.Error())
			}
		})
	}
	all.Wait()
	if address := cmp.Or(running...); address != "" && grants {
		return fmt.Errorf("%w: no keys are made anew, since the cluster that this one was restored from, or another restore of it, still runs at %s, and a store may serve them there: "+
			"stop its replicas for good, and try again", ErrInvalid, address)
	}
	for _, address := range running {
		if address == "" {
			continue
		}
		if err := c.checkNoneRemovedAt(ctx, address); err != nil {
			return fmt.Errorf("the cluster that this one was restored from, or another restore of it, still runs at %s: %w", address, err)
		}
	}
	return cmp.Or(context.Cause(ctx), errors.Join(doubts...))
}

// identify returns the status of the replica at an address, or nil if nothing accepts a connection there. It fails if something does, and gives none.
func (c *Client) identify(ctx context.Context, address string) (status *quarryv1.StatusResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if probe, unreachable := new(net.Dialer).DialContext(ctx, "tcp", address); unreachable == nil {
		_ = probe.Close()
		err = c.callAt(ctx, framed.Target{Address: address}, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
			status, err = quarryv1.NewClusterServiceClient(conn).Status(ctx, new(quarryv1.StatusRequest))
			return err
		})
	}
	return status, err
}

// hasMemberAt is false if no replica can be asked.
func (c *Client) hasMemberAt(ctx context.Context, address string) bool {
	own, _ := unary(ctx, c, anyReplica, quarryv1.NewClusterServiceClient, quarryv1.ClusterServiceClient.Status, new(quarryv1.StatusRequest))
	return slices.ContainsFunc(own.GetMembers(), func(m *quarryv1.Member) bool { return m.GetAddress() == address })
}

// checkNoneRemovedAt fails if another cluster's replica has removed a store that has come here, or cannot tell. One that lacks a
// majority may regain it.
func (c *Client) checkNoneRemovedAt(ctx context.Context, address string) error {
	asking, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	removed := map[uint64]bool{}
	err := c.callAt(asking, framed.Target{Address: address}, func(ctx context.Context, conn *grpc.ClientConn) error {
		for request := (&quarryv1.ListStoresRequest{WithRemoved: true}); ; {
			page, err := quarryv1.NewMapServiceClient(conn).ListStores(ctx, request)
			for _, s := range page.GetStores() {
				removed[s.GetId()], request.After = s.GetRemoved(), s.GetId()
			}
			if !page.GetMore() {
				return err
			}
		}
	})
	if err != nil {
		return fmt.Errorf("%w: it cannot say which stores it has removed (%s): stop its replicas for good, and try again", ErrInvalid, err.Error())
	}
	own, err := c.Stores(ctx)
	if i := slices.IndexFunc(own, func(s Store) bool { return removed[s.ID] && !s.Awaited }); i >= 0 {
		return fmt.Errorf("%w: it has removed store %d, whose keys other stores may serve there: go on with that cluster, or stop its replicas for good and start its stores here", ErrInvalid, own[i].ID)
	}
	return err
}
