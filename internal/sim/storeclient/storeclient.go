// Package storeclient reaches simulated stores through the map, as a router would.
//
// Put and Delete retry until their context ends, so the caller must give it a deadline. A
// write that is retried may be committed more than once. A Client is safe for concurrent use.
package storeclient

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/simpb"
)

// retryPause is about how long a handover takes to show in the map.
const retryPause = 20 * time.Millisecond

var errNotSimulated = refusal.Invalid.Because(`it is not a simulated store. "quarry put" and "quarry delete" are only for those of "quarry up": write to a real store through its own API`)

// Put writes a key, and returns its commit timestamp.
func (c *Client) Put(ctx context.Context, key, value []byte) (committed region.Timestamp, err error) {
	err = c.callLeader(ctx, key, func(store simpb.SimStoreServiceClient) error {
		response, err := store.Put(ctx, &simpb.PutRequest{Key: key, Value: value})
		committed = region.Timestamp(response.GetCommitTimestamp())
		return err
	})
	return committed, err
}

// Delete deletes a key, and returns the commit timestamp.
func (c *Client) Delete(ctx context.Context, key []byte) (committed region.Timestamp, err error) {
	err = c.callLeader(ctx, key, func(store simpb.SimStoreServiceClient) error {
		response, err := store.Delete(ctx, &simpb.DeleteRequest{Key: key})
		committed = region.Timestamp(response.GetCommitTimestamp())
		return err
	})
	return committed, err
}

func (c *Client) callLeader(ctx context.Context, key []byte, call func(simpb.SimStoreServiceClient) error) error {
	var last error
	for {
		err := c.tryLeader(ctx, key, call)
		if err == nil || !refusal.Retryable(err) {
			return err
		}
		// The try that the deadline cuts short says least about the cause.
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return last
		}
	}
}

func (c *Client) tryLeader(ctx context.Context, key []byte, call func(simpb.SimStoreServiceClient) error) error {
	span, err := c.cluster.Locate(ctx, key)
	if err != nil {
		return err
	}
	if span.IsGap() {
		return refusal.Unavailable.Because("no store has reported a region that holds the key %.64q", key)
	}
	err = c.Call(ctx, span.Leader, func(address string) error {
		if c.isReal(span.Leader) {
			return errNotSimulated
		}
		conn, err := c.connection(address)
		if err != nil {
			return err
		}
		err = call(simpb.NewSimStoreServiceClient(conn))
		switch {
		case status.Code(err) != codes.Unimplemented:
			return err
		case c.hasMoved(ctx, span.Leader):
			return refusal.Unavailable.Because("another server has its old address")
		default:
			return errNotSimulated
		}
	})
	if err != nil {
		return fmt.Errorf("store %d: %w", span.Leader, err)
	}
	return nil
}
