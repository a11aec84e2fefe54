package surveying

import (
	"bytes"
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/plan"
	"quarry.example/quarry/server/internal/replica/regionmap"
	"quarry.example/quarry/server/internal/replica/state"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// The map has no say in who owns keys. This file makes sure that it takes the reports of those who do.

// versionLead puts a grant above reports of its keys that were on their way when the plan was made, and is within what
// the map takes in one step.
const versionLead = 1000

// newGrant returns the grant with this index, at a version that replaces its keys' routes. So those need no reset, and their
// version goes on rising.
func newGrant(index int, g plan.Grant, regions *regionmap.Map) *quarryv1.Grant {
	var highest uint64
	regions.Walk(g.Range, func(span *region.Span) bool {
		highest = max(highest, span.Epoch.Version)
		return true
	})
	from := cmp.Or(g.From, new(plan.Claim))
	epoch := &quarryv1.Epoch{Version: max(rules.Add(highest, versionLead), rules.Add(from.Epoch.Version, 1)), ConfVer: 1}
	return &quarryv1.Grant{Region: &quarryv1.Region{Id: uint64(index), Range: wire.RangeToProto(g.Range), Epoch: epoch}, Spare: from.ID}
}

// refuses says whether a backup's routes may stand against a claim, as they do if its folder is older than the backup.
func refuses(regions *regionmap.Map, claim plan.Held) (refused bool) {
	own := region.Region{Epoch: claim.Epoch, Term: claim.Term}
	regions.Walk(claim.Range, func(span *region.Span) bool {
		// An old folder may also have gone another way from the backup's state, to the same epoch.
		same := span.ID == claim.ID && span.Range.Equal(claim.Range) && (span.Epoch != claim.Epoch || span.Leader == claim.Store)
		refused = span.Epoch.Version >= claim.Epoch.Version && (!same || span.CompareState(&own) > 0)
		return !refused
	})
	return refused
}

func reset(ctx context.Context, log Log, keys region.Range) error {
	for {
		payload, err := proto.Marshal(&quarryv1.ResetRangeRequest{Range: wire.RangeToProto(keys)})
		if err != nil {
			return err
		}
		body, err := log.Write(ctx, state.ResetRange, payload)
		done := new(quarryv1.ResetRangeResponse)
		if err = cmp.Or(err, proto.Unmarshal(body, done)); err != nil || !done.GetMore() {
			return err
		}
		keys.Start = bytes.Clone(done.GetRange().GetEnd())
	}
}
