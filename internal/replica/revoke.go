package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/dial"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/writing"
)

// showPatience is how long a member has to show its certificate. One that is down must hold nothing up.
const showPatience = time.Second

func (s clusterService) Revoke(ctx context.Context, request *quarryv1.RevokeRequest) (*quarryv1.RevokeResponse, error) {
	caller := security.PeerOf(ctx).Certificate()
	if caller == nil {
		return nil, refusal.Invalid.Because("this cluster runs without TLS, so it checks no certificates")
	}
	request.Caller, request.CallerIssuedMillis = caller.Subject.CommonName, security.Issued(caller).UnixMilli()
	if err := s.writes.MayPropose(state.Revoke); err != nil {
		return nil, err
	}
	if err := s.checkSparesMembers(ctx, request); err != nil {
		return nil, err
	}
	response, err := writing.WriteMessage(ctx, s.writes, state.Revoke, request, new(quarryv1.RevokeResponse))
	if err == nil {
		// A replica that restarts without a majority applies only what it knows to be committed, and saves that with the next entry.
		// This one changes nothing.
		again, _ := proto.Marshal(&quarryv1.RevokeRequest{Name: request.GetName(), BeforeMillis: 1})
		_, err = s.writes.Write(ctx, state.Revoke, again)
	}
	return response, err
}

func (s clusterService) RecallRevocations(_ context.Context, request *quarryv1.RecallRevocationsRequest) (*quarryv1.RecallRevocationsResponse, error) {
	switch applied, lists := s.node.Status().Applied, request.GetCertificate() == ""; {
	case applied == 0 && lists && s.gate.restored != nil:
		return &quarryv1.RecallRevocationsResponse{Page: s.gate.restored.Page(request.GetAfter())}, nil
	case applied == 0:
		return nil, refusal.NotReady.Because("this replica has no state yet, and so knows of no revocation")
	case !lists && request.GetAfter() > s.state.LastRevocation():
		return nil, refusal.NotReady.Because("this replica has yet to apply revocation %d", request.GetAfter())
	case lists:
		return &quarryv1.RecallRevocationsResponse{Page: s.state.Revocations(&quarryv1.ListRevocationsRequest{After: request.GetAfter()})}, nil
	}
	name, err := security.NameShown(s.tls, request)
	page := new(quarryv1.ListRevocationsResponse)
	if r := s.state.RevocationOf(name); r != nil && err == nil {
		page.Revocations = append(page.Revocations, &quarryv1.Revocation{Name: name, BeforeMillis: r.GetBeforeMillis()})
	}
	return &quarryv1.RecallRevocationsResponse{Page: page}, err
}

// checkSparesMembers refuses to shut out a running member. All may have one name, and the cluster would then stop.
func (s *Server) checkSparesMembers(ctx context.Context, request *quarryv1.RevokeRequest) error {
	var asking errgroup.Group
	node := s.node.Status()
	for _, m := range node.Members {
		asking.Go(func() error {
			shown := security.Current(s.tls).Certificates[0].Leaf
			if m.ID != node.ID {
				shown = s.certificateAt(ctx, s.detours.address(m.ID, m.Address, false))
			}
			if shown == nil || shown.Subject.CommonName != request.GetName() ||
				request.GetBeforeMillis() != 0 && security.Issued(shown).UnixMilli() >= request.GetBeforeMillis() {
				return nil
			}
			return refusal.Invalid.Because("that would shut out member %d at %s. Remove it first, or renew the certificate of every member that is named %q, "+
				"and give --keep the folder that was renewed first", m.ID, m.Address, request.GetName())
		})
	}
	return asking.Wait()
}

// certificateAt returns what a replica shows now, or nil. Its open connections may be from before a renewal.
func (s *Server) certificateAt(ctx context.Context, address string) *x509.Certificate {
	ctx, cancel := context.WithTimeout(ctx, showPatience)
	defer cancel()
	conn, err := dial.Framed(ctx, address, s.tls, security.Replica, wire.Protocol)
	if err != nil {
		return nil
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
}
