package restore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
)

// patience is how long an address has to accept a connection, and then again to answer. Both fit in a client's usual timeout.
const patience = 3 * time.Second

// search looks for the replicas of the clusters that a restored one replaces. While one of them runs, its stores can confirm
// writes to the same keys. One that lacks a majority counts too, since it may regain it.
//
// A replica that is cut off looks like one that has stopped, so silence proves nothing: the operator must stop them.
type search struct {
	// Own is the cluster that looks. Any other counts if it is among Kin, or was restored from one of them.
	Own uint64
	Kin []uint64
	// Addresses are all asked. At those that are Excused, a server that does not identify itself counts as silence.
	Addresses, Excused []string
	// TLS is nil for plain TCP.
	TLS *tls.Config
}

// Check returns a refusal that names the next step, unless no such replica answers.
func (s search) Check(ctx context.Context) error {
	var all sync.WaitGroup
	running, doubts := make([]error, len(s.Addresses)), make([]error, len(s.Addresses))
	for i, address := range s.Addresses {
		all.Go(func() { running[i], doubts[i] = s.ask(ctx, address) })
	}
	all.Wait()
	return cmp.Or(cmp.Or(running...), refusal.Unavailable.If(ctx.Err()), cmp.Or(doubts...))
}

func (s search) ask(ctx context.Context, address string) (running, doubt error) {
	probe, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return nil, refusal.Unavailable.Because("the leader cannot ask whether an old replica runs at %s: %v", address, err)
	}
	if err != nil {
		return nil, nil //nolint:nilerr // Nothing can be reached there.
	}
	_ = probe.Close()
	switch status, err := s.identify(ctx, address); {
	case err == nil && s.counts(address, status):
		return refusal.Invalid.Because("the cluster that this one was restored from, or another restore of it, still runs at %s, as cluster %d, and both could confirm writes to one key: "+
			"stop all its replicas for good, and try again. To try a backup out instead, do so on a network that cannot reach them", address, cmp.Or(status.GetClusterId(), status.GetLastClusterId())), nil
	case err != nil && !slices.Contains(s.Excused, address):
		return nil, refusal.Invalid.Because("%s, at %s (%.200s). If it is a replica of the old cluster, as one with other certificates may be, stop it for good, and try again. "+
			"If it is not, add --unrelated %[2]s to `quarry survey`, or if a late store was refused, run `quarry survey --unrelated %[2]s` and start it again", refusal.ErrUnidentified.Cause, address, refusal.From(err).Cause)
	}
	return nil, nil
}

func (s search) identify(ctx context.Context, address string) (*quarryv1.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := dial.GRPC(address, s.TLS, security.Replica)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return quarryv1.NewClusterServiceClient(conn).Status(ctx, new(quarryv1.StatusRequest))
}

// counts is true of an emptied replica too, unless its address is excused, as it is if it is about to join this cluster.
func (s search) counts(address string, status *quarryv1.StatusResponse) bool {
	id := status.GetClusterId()
	if id == 0 && !slices.Contains(s.Excused, address) {
		id = status.GetLastClusterId()
	}
	return id != 0 && id != s.Own && slices.ContainsFunc(s.Kin, func(kin uint64) bool { return kin == id || slices.Contains(status.GetAncestors(), kin) })
}
