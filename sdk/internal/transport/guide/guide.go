// Package guide tells a program where the replicas are, after all have moved while it was cut off. It asks a feed server or
// a gateway, and the leader tells the feed servers that it misses. What is told is only a hint: whoever answers at such
// an address must still prove to be a replica of the right cluster.
//
// The caller sends one frame and the guide answers with another. Each has a protobuf StatusResponse with the members that its sender knows.
package guide

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/hostport"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// Protocol opens the connection.
const Protocol = "QMW1"

const (
	patience = 3 * time.Second
	// mostAddresses is more than a cluster has members.
	mostAddresses = 32
)

// Replicas are the addresses of a cluster's members.
type Replicas struct {
	ClusterID uint64
	Addresses []string
}

// Ask tells a guide of some replicas, and returns those that it knows.
func Ask(ctx context.Context, config *tls.Config, server security.Server, address string, told Replicas) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := dial.Framed(ctx, address, config, server, Protocol)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := send(conn, told); err != nil {
		return nil, err
	}
	known, err := receive(conn)
	return known.Addresses, err
}

// Serve answers a connection's one question with what answer returns. That is told of replicas only if a replica calls.
func Serve(ctx context.Context, conn net.Conn, answer func(told Replicas) []string) {
	caller := security.PeerOf(ctx)
	// It tells no more than a replica's status does.
	const operation = quarryv1.ClusterService_Status_FullMethodName
	if security.LogIfDenied(ctx, operation, caller.May(operation)) != nil {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	told, err := receive(conn)
	if err != nil {
		return
	}
	if caller.May(security.OpRaft) != nil {
		told.Addresses = nil
	}
	_ = send(conn, Replicas{Addresses: answer(told)}) // The caller asks again.
}

func send(to net.Conn, r Replicas) error {
	status := &quarryv1.StatusResponse{ClusterId: r.ClusterID}
	for _, address := range r.Addresses {
		status.Members = append(status.Members, &quarryv1.Member{Address: address})
	}
	body, err := proto.Marshal(status)
	if err == nil {
		_, err = to.Write(wire.AppendFrame(nil, 0, wire.OpStatus, body))
	}
	return err
}

func receive(from net.Conn) (r Replicas, err error) {
	reader := wire.NewFrameReader(from)
	if _, length, err := reader.Peek(); err != nil || length > wire.BriefBytes {
		return r, wire.ErrMalformed
	}
	frame, err := reader.One()
	status := new(quarryv1.StatusResponse)
	if err == nil {
		err = proto.Unmarshal(frame.Body, status)
	}
	r.ClusterID = status.GetClusterId()
	for _, member := range status.GetMembers() {
		if hostport.Check(member.GetAddress()) == nil && len(r.Addresses) < mostAddresses {
			r.Addresses = append(r.Addresses, member.GetAddress())
		}
	}
	return r, err
}
