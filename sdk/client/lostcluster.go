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
	running, doubt := c.findRunning(ctx, lost, unrelated)
	if len(running) > 0 && grants {
		return fmt.Errorf("%w: no keys are made anew, since the cluster that this one was restored from, or another restore of it, still runs at %s, and a store may serve them there: "+
			"stop its replicas for good, and try again", ErrInvalid, running[0])
	}
	return cmp.Or(c.checkNoneRemoved(ctx, running, func(_ uint64, here *Store) bool { return here != nil && !here.Awaited }), doubt)
}

// checkNaming is checkStopped for a cluster without claims. That opens with no plan, and lets in even the stores that were not named.
func (c *Client) checkNaming(ctx context.Context, unrelated []string) error {
	closure, err := c.Closure(ctx)
	if closure == nil || closure.Claims {
		return err
	}
	status, err := c.SurveyStatus(ctx)
	if err != nil {
		return err
	}
	running, doubt := c.findRunning(ctx, status.lost, unrelated)
	return cmp.Or(c.checkNoneRemoved(ctx, running, func(id uint64, _ *Store) bool { return !slices.Contains(closure.Gone, id) }), doubt)
}

// checkArrival is for a replicated folder from another cluster. If the stores have been named, no other check follows, and its
// roll may have addresses at which nobody has asked.
func (c *Client) checkArrival(ctx context.Context, store uint64, folder *quarryv1.Folder) error {
	roll := folder.GetRoll()
	// This also tells the client its cluster's ID.
	closure, err := c.Closure(ctx)
	if err != nil || folder.GetClusterId() == c.ClusterID() || closure != nil && closure.Named == 0 {
		return err
	}
	status, err := c.SurveyStatus(ctx)
	if err != nil {
		return err
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(status.lost.replicas, roll.GetReplicas()))))
	// Only the operator can judge a server that does not identify itself.
	running, _ := c.findRunning(ctx, lostClusters{slices.Concat(status.lost.ids, roll.GetClusters()), addresses}, addresses)
	return c.checkNoneRemoved(ctx, running, func(id uint64, _ *Store) bool {
		return id == store || closure != nil && !slices.Contains(closure.Gone, id) && !slices.Contains(roll.GetRemoved(), id)
	})
}

// findRunning returns the addresses at which their replicas answer. doubt says why there may be more.
func (c *Client) findRunning(ctx context.Context, lost lostClusters, unrelated []string) (running []string, doubt error) {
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
	return slices.DeleteFunc(running, func(address string) bool { return address == "" }), cmp.Or(context.Cause(ctx), errors.Join(doubts...))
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

// checkNoneRemoved fails if another cluster's replica has removed a store that may serve here, or cannot tell. One that lacks a
// majority may regain it. mayServe is given nil for a store that this cluster has not heard of.
func (c *Client) checkNoneRemoved(ctx context.Context, running []string, mayServe func(id uint64, here *Store) bool) error {
	const stillRuns = "%w: the cluster that this one was restored from, or another restore of it, still runs at %s, and "
	for _, address := range running {
		removed, err := c.removedAt(ctx, address)
		if err != nil {
			return fmt.Errorf(stillRuns+"it cannot say which stores it has removed (%s): stop its replicas for good, and try again", ErrInvalid, address, err.Error())
		}
		own, err := c.AllStores(ctx)
		if err != nil {
			return err
		}
		byID := map[uint64]*Store{}
		for i := range own {
			byID[own[i].ID] = &own[i]
		}
		for _, id := range removed {
			if here := byID[id]; (here == nil || !here.Removed) && mayServe(id, here) {
				return fmt.Errorf(stillRuns+"it has removed store %d, whose keys other stores may serve there: go on with that cluster, or stop its replicas for good and start its stores here. "+
					"To try a backup out beside it, give that store up here too", ErrInvalid, address, id)
			}
		}
	}
	return nil
}

// removedAt returns the stores that another cluster has removed.
func (c *Client) removedAt(ctx context.Context, address string) (removed []uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	err = c.callAt(ctx, framed.Target{Address: address}, func(ctx context.Context, conn *grpc.ClientConn) error {
		for request := (&quarryv1.ListStoresRequest{WithRemoved: true}); ; {
			page, err := quarryv1.NewMapServiceClient(conn).ListStores(ctx, request)
			for _, s := range page.GetStores() {
				if request.After = s.GetId(); s.GetRemoved() {
					removed = append(removed, s.GetId())
				}
			}
			if !page.GetMore() {
				return err
			}
		}
	})
	return removed, err
}
