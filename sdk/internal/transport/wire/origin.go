package wire

import (
	"math"

	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
)

// AmbiguityUnknown stands for ambiguousAfter until a restored cluster has opened.
const AmbiguityUnknown region.Timestamp = math.MaxUint64

// CheckUnambiguous is for a timestamp to go on from, whose cluster was not named. ambiguousAfter is from the list of feed servers.
func CheckUnambiguous(after, ambiguousAfter region.Timestamp) error {
	if ambiguousAfter == 0 || after <= ambiguousAfter {
		return nil
	}
	return refusal.Expired.Because("this cluster was restored without some store, so the timestamp %d may be the lost cluster's, and pass over changes here. "+
		"If this cluster gave it, give the ID from \"quarry status\" too, as --cluster, ClusterID or cluster_id. Otherwise start again with the contents", after)
}
