package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/framed"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

type clusterClient = quarryv1.ClusterServiceClient

// direct makes one try of a call on the replica at address.
func direct[Request, Response any](
	ctx context.Context, c *Client, address string, call method[clusterClient, Request, Response], request Request,
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	err = c.callAt(ctx, framed.Target{Address: address, ClusterID: c.ClusterID()}, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		response, err = call(quarryv1.NewClusterServiceClient(conn), ctx, request)
		return err
	})
	return response, err
}

// Status describes the replica at address, with or without a majority. It tries once.
func (c *Client) Status(ctx context.Context, address string) (*quarryv1.StatusResponse, error) {
	return direct(ctx, c, address, clusterClient.Status, &quarryv1.StatusRequest{Syncs: true})
}

// ClockOffset returns what to add to this machine's time to compare it with the times in answers, which are those that the voters agree on.
// It waits for a replica that serves, since no other knows them.
func (c *Client) ClockOffset(ctx context.Context) (time.Duration, error) {
	status, err := unary(ctx, c, anyReplica, quarryv1.NewClusterServiceClient, servingStatus, new(quarryv1.StatusRequest))
	return wire.ClockOffset(status, time.Now()), err
}

// Version returns the cluster version in force. It never falls.
func (c *Client) Version(ctx context.Context) (uint32, error) {
	status, err := unary(ctx, c, leaderOnly, quarryv1.NewClusterServiceClient, servingStatus, new(quarryv1.StatusRequest))
	return status.GetClusterVersion(), err
}

// refuseOldCluster comes before a request of which a leader from before v0.8.0 would silently ignore a part.
func (c *Client) refuseOldCluster(ctx context.Context) error {
	const oldestVersion = 8
	status, err := unary(ctx, c, leaderOnly, quarryv1.NewClusterServiceClient, servingStatus, new(quarryv1.StatusRequest))
	if err == nil && status.GetNewestVersion() < oldestVersion {
		return refusal.Invalid.Because("the leader runs a release from before v0.8.0, which would ignore a part of this: upgrade the replicas first")
	}
	return err
}

func servingStatus(replica clusterClient, ctx context.Context, request *quarryv1.StatusRequest, options ...grpc.CallOption) (*quarryv1.StatusResponse, error) { //nolint:revive // It has the shape of a method.
	status, err := replica.Status(ctx, request, options...)
	if err == nil && !status.GetServing() {
		return nil, refusal.Unavailable.Because("the replica is not serving, so it does not know the cluster's time")
	}
	return status, err
}

// Init founds a cluster on the replicas at the client's endpoints, whose disks must be empty. They
// become members 1, 2 and so on, and reach each other at those addresses.
func (c *Client) Init(ctx context.Context) (clusterID uint64, err error) {
	response, err := direct(ctx, c, c.config.Endpoints[0], clusterClient.Init, &quarryv1.InitRequest{Addresses: c.config.Endpoints})
	return response.GetClusterId(), err
}

// Vouch states that the disk of the replica at address has lost nothing since that replica last served. If that is
// false, acknowledged writes can be lost. crashed matters only during an upgrade from v0.8.0, and a refusal names them.
func (c *Client) Vouch(ctx context.Context, address string, crashed ...uint64) (*quarryv1.VouchResponse, error) {
	return direct(ctx, c, address, clusterClient.Vouch, &quarryv1.VouchRequest{Crashed: crashed})
}

// onLeader makes a call that may take long, so a try has no time limit of its own.
func onLeader[Request proto.Message, Response any](
	ctx context.Context, c *Client, call method[clusterClient, Request, Response], request Request,
) (response Response, err error) {
	return invoke(ctx, c, leaderOnly, nil, quarryv1.NewClusterServiceClient, call, request)
}

// AddMember adds the empty replica at address. Unless it is a learner, it gets a vote once it has
// caught up. A cluster of one voter takes only learners.
func (c *Client) AddMember(ctx context.Context, address string, learner bool) (id uint64, err error) {
	response, err := onLeader(ctx, c, clusterClient.AddMember, &quarryv1.AddMemberRequest{Address: address, Learner: learner})
	return response.GetId(), err
}

// MoveMember records that a replica, with its data folder, now runs at address.
func (c *Client) MoveMember(ctx context.Context, id uint64, address string) error {
	_, err := onLeader(ctx, c, clusterClient.MoveMember, &quarryv1.MoveMemberRequest{Id: id, Address: address})
	return err
}

// RemoveMember removes a replica for good, unless that would leave one voter.
func (c *Client) RemoveMember(ctx context.Context, id uint64) error {
	_, err := onLeader(ctx, c, clusterClient.RemoveMember, &quarryv1.RemoveMemberRequest{Id: id})
	return err
}

// TransferLeader hands leadership to a member, or to the voter that can serve soonest if id is 0.
func (c *Client) TransferLeader(ctx context.Context, id uint64) error {
	_, err := onLeader(ctx, c, clusterClient.TransferLeader, &quarryv1.TransferLeaderRequest{Id: id})
	return err
}
