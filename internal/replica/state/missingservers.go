package state

import (
	"maps"
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
)

// noteMissing remembers a feed server whose listing has run out, until it returns or is dismissed.
func (t *feedTable) noteMissing(version Version, server *quarryv1.FeedServer) {
	if version >= Version4 && len(t.missing) < maxFeedServers {
		t.missing[server.GetAddress()] = server
	}
}

// dismissServer forgets a feed server. Ending its lease lets its shard move at once.
func (t *feedTable) dismissServer(_ step, request *quarryv1.DismissFeedServerRequest) (*quarryv1.DismissFeedServerResponse, error) {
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

func (t *feedTable) missingServers() []*quarryv1.FeedServer {
	return byAddress(slices.Collect(maps.Values(t.missing)))
}

func saveMissingServers(all *tables) []byte {
	// Only text that is not UTF-8 fails to encode, and these addresses were decoded from the log.
	buf, _ := appendRecords(nil, all.feeds.missingServers())
	return buf
}

func loadMissingServers(all *tables, d *wire.Decoder) {
	readRecords(d, func(s *quarryv1.FeedServer) { all.feeds.missing[s.GetAddress()] = s })
}
