package framedserver

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
)

// operations names each op as the security policy does.
var operations = [...]string{
	wire.OpStatus:      quarryv1.ClusterService_Status_FullMethodName,
	wire.OpReport:      quarryv1.MapService_Report_FullMethodName,
	wire.OpIDs:         quarryv1.MapService_AllocateIds_FullMethodName,
	wire.OpTimestamps:  quarryv1.MapService_AllocateTimestamps_FullMethodName,
	wire.OpLookup:      quarryv1.MapService_Lookup_FullMethodName,
	wire.OpScan:        quarryv1.MapService_Scan_FullMethodName,
	wire.OpSize:        quarryv1.MapService_Size_FullMethodName,
	wire.OpGateway:     security.OpGateway,
	wire.OpTrip:        quarryv1.MapService_Report_FullMethodName,
	wire.OpFeedServers: quarryv1.FeedRegistryService_ListFeedServers_FullMethodName,
	wire.OpRevocations: quarryv1.ClusterService_ListRevocations_FullMethodName,
	wire.OpReportStore: quarryv1.StoreService_ReportStore_FullMethodName,
}

// Guard knows what the caller on one connection may do.
type Guard struct{ denied [len(operations)]error }

func newGuard(caller security.Identity) (g Guard) {
	for op := wire.OpStatus; int(op) < len(operations); op++ {
		g.denied[op] = caller.May(operations[op])
	}
	return g
}

// Allow says why the caller may not use op, if it may not.
func (g *Guard) Allow(op wire.Op) error {
	if op < wire.OpHello || int(op) >= len(g.denied) {
		return refusal.Invalid.Because("this version of Quarry has no operation %d", op)
	}
	return g.denied[op]
}

// LogIfDenied logs a request's error, if that is a denial.
func (s *Sender) LogIfDenied(op wire.Op, err error) {
	if err != nil && int(op) < len(operations) {
		_ = security.Attempt{Caller: s.Caller, From: s.From, Operation: operations[op]}.LogIfDenied(err)
	}
}
