package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
)

// DecodeWatch reads a protobuf WatchResponse. It returns the regions, each in memory of its own, and leaves all
// else in rest. The generated code would take six allocations for a region, and four times as long.
func DecodeWatch(message []byte, rest *quarryv1.WatchResponse) ([]region.Region, error) {
	const regionTag = 4<<3 | BytesField
	count := 0
	for f := FieldsOf(message); f.Next(); {
		if f.Tag == regionTag {
			count++
		}
	}
	var peers, learners, lagging storeList
	var others []byte
	regions, f := make([]region.Region, 0, count), FieldsOf(message)
	for from := f.rest; f.Next(); from = f.rest {
		if f.Tag != regionTag {
			others = append(others, from[:len(from)-len(f.rest)]...)
			continue
		}
		regions = append(regions, region.Region{})
		r := &regions[len(regions)-1]
		peers.count, learners.count, lagging.count = 0, 0, 0
		readRegion(&f, r, &peers, &learners, &lagging)
		r.Range, r.Peers = cloneTogether(r.Range), peers.clone()
		if learners.count+lagging.count > 0 {
			r.Roles = &region.Roles{Learners: learners.clone(), Lagging: lagging.clone()}
		}
	}
	if f.failed {
		return nil, ErrMalformed
	}
	return regions, proto.Unmarshal(others, rest)
}

// cloneTogether is Clone with one allocation.
func cloneTogether(keys region.Range) (clone region.Range) {
	both := make([]byte, len(keys.Start)+len(keys.End))
	middle := copy(both, keys.Start)
	copy(both[middle:], keys.End)
	if keys.Start != nil {
		clone.Start = both[:middle:middle]
	}
	if keys.End != nil {
		clone.End = both[middle:]
	}
	return clone
}

func (l *storeList) clone() []uint64 { return slices.Concat(l.all()) }
