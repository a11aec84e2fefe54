package framed

import (
	"net"
	"sync"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/refusal"
	"quarry.example/quarry/internal/security"
	"quarry.example/quarry/internal/wire"
)

// operations names each op as the security policy does.
var operations = [...]string{
	wire.OpStatus:     quarryv1.ClusterService_Status_FullMethodName,
	wire.OpReport:     quarryv1.MapService_Report_FullMethodName,
	wire.OpIDs:        quarryv1.MapService_AllocateIds_FullMethodName,
	wire.OpTimestamps: quarryv1.MapService_AllocateTimestamps_FullMethodName,
	wire.OpLookup:     quarryv1.MapService_Lookup_FullMethodName,
	wire.OpScan:       quarryv1.MapService_Scan_FullMethodName,
	wire.OpSize:       quarryv1.MapService_Size_FullMethodName,
	wire.OpGateway:    security.OpGateway,
}

// Guard knows what the caller on one connection may do.
type Guard struct {
	Caller security.Identity
	denied [len(operations)]error
}

// NewGuard returns the Guard of a connection that has been read from.
func NewGuard(conn net.Conn) *Guard {
	g := &Guard{Caller: security.PeerOfConn(conn)}
	for op := wire.OpStatus; int(op) < len(operations); op++ {
		g.denied[op] = g.Caller.May(operations[op])
	}
	return g
}

// Admit says why the caller may not use op, if it may not.
func (g *Guard) Admit(op wire.Op) error {
	if op < wire.OpHello || int(op) >= len(g.denied) {
		return refusal.Invalid.Because("this version of Quarry has no operation %d", op)
	}
	return g.denied[op]
}

var reportBatches = sync.Pool{New: func() any { return new(wire.ReportBatch) }}

// CheckReports refuses a batch of reports that is malformed, or has one that is not the caller's own.
func CheckReports(caller security.Identity, payload []byte) error {
	batch, _ := reportBatches.Get().(*wire.ReportBatch)
	defer reportBatches.Put(batch)
	if err := batch.Decode(payload); err != nil {
		return refusal.Invalid.If(err)
	}
	var allowed uint64 // store 0 is invalid, which is for the state to say
	for i := range batch.Reports {
		if leader := batch.Reports[i].Leader; leader != allowed && leader != 0 {
			if err := caller.SpeaksFor(leader); err != nil {
				return err
			}
			allowed = leader
		}
	}
	return nil
}
