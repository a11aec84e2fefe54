package feeds

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// noteMissing remembers a feed server whose listing has run out, until it returns or is dismissed.
func (t *Table) noteMissing(server *quarryv1.FeedServer) {
	if len(t.missing) < MaxFeedServers {
		t.missing[server.GetAddress()] = server
	}
}

// DismissServer forgets a feed server. Ending its lease lets its shard move at once.
func (t *Table) DismissServer(_ rules.Step, request *quarryv1.DismissFeedServerRequest) (*quarryv1.DismissFeedServerResponse, error) {
	address := request.GetAddress()
	if t.servers[address] == nil && t.missing[address] == nil {
		return nil, refusal.NotFound.Because("no feed server is listed or missing at %.256q", address)
	}
	delete(t.servers, address)
	delete(t.serversRenewed, address)
	delete(t.shards.leases, address)
	delete(t.missing, address)
	return &quarryv1.DismissFeedServerResponse{}, nil
}

func (t *Table) missingServers() []*quarryv1.FeedServer {
	return byAddress(slices.Collect(maps.Values(t.missing)))
}

func (t *Table) saveMissingServers() []byte {
	// Only text that is not UTF-8 fails to encode, and these addresses were decoded from the log.
	buf, _ := rules.AppendRecords(nil, t.missingServers())
	return buf
}

func (t *Table) loadMissingServers(d *wire.Decoder) {
	rules.ReadRecords(d, func(s *quarryv1.FeedServer) { t.missing[s.GetAddress()] = s })
}
