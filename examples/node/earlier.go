package main

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"quarry.example/quarry/region"
	"quarry.example/quarry/storenode"
)

// Before stores kept claims, the node had records of its own. A node that has no such folders needs none of this file.
const (
	earlierRegions   = "k" // by first key
	earlierByID      = "r" // the same, from still earlier
	earlierReceipts  = "h" // a region's ID and term, and perhaps its epoch
	earlierStore     = "s"
	earlierBounds    = "b"
	earlierDiscarded = "d"
)

type earlierRecord struct {
	storenode.EarlierRegion
	// Since stands for Horizons if all its keys have the same.
	Since region.Timestamp
}

// earlier returns what such a folder holds, or nil if this is none.
func (e *engine) earlier() (*storenode.Earlier, error) {
	if e.saves > 0 {
		return nil, nil //nolint:nilnil // Most folders have no such records.
	}
	var folder storenode.Earlier
	var bounds struct {
		Timestamp         region.Timestamp
		RegionID, Cluster uint64
	}
	into := func(value any) func(_, _ []byte) error {
		return func(_, encoded []byte) error { return json.Unmarshal(encoded, value) }
	}
	addRegion := func(_, encoded []byte) error {
		var r earlierRecord
		err := json.Unmarshal(encoded, &r)
		if r.Horizons == nil {
			r.Horizons = []storenode.Horizon{{Keys: r.Range, Since: r.Since}}
		}
		folder.Regions = append(folder.Regions, r.EarlierRegion)
		return err
	}
	addReceipt := func(key, _ []byte) error {
		if len(key) > 16 {
			folder.Taken = append(folder.Taken, region.Region{ID: binary.BigEndian.Uint64(key[1:]), Term: binary.BigEndian.Uint64(key[9:])})
		}
		return nil
	}
	err := errors.Join(e.under(earlierBounds, into(&bounds)), e.under(earlierStore, into(&folder.Store)), e.under(earlierDiscarded, into(&folder.Discarded)),
		e.under(earlierRegions, addRegion), e.under(earlierByID, addRegion), e.under(earlierReceipts, addReceipt))
	if err != nil || len(folder.Regions) == 0 && bounds.Timestamp == 0 {
		return nil, err
	}
	folder.Cluster, folder.RegionID, folder.Timestamp = bounds.Cluster, bounds.RegionID, bounds.Timestamp
	return &folder, nil
}

// dropEarlier goes in a folder's first save. An earlier program then fails to read the store's ID, and does not start.
func (b *batch) dropEarlier() {
	for _, prefix := range []string{earlierRegions, earlierByID, earlierReceipts, earlierBounds, earlierDiscarded} {
		b.note(b.DeleteRange([]byte(prefix), []byte{prefix[0] + 1}, nil))
	}
	b.note(b.Set([]byte(earlierStore), []byte(`"this folder has been upgraded"`), nil))
}
