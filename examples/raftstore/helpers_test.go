package main

import (
	"math"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storekit"
)

// holder answers a survey as the kit does, for a store that has no cluster.
type holder struct{ *store }

func (h holder) join(cluster, survey uint64, owed []state) ([]client.Claim, error) {
	var lacking []storekit.Copy
	for _, st := range owed {
		lacking = append(lacking, storekit.Copy{Region: st.region()})
	}
	return h.folder.Join(cluster, survey, quarry{store: h.store}.Copies(), lacking), nil
}

func (d *data) size(keys region.Range, _ uint64) (total, count uint64, last []byte, err error) {
	err = d.Contents(keys, math.MaxUint64, func(c region.Change) error {
		total, count, last = total+uint64(len(c.Key)+len(c.Value)), count+1, c.Key
		return nil
	})
	return total, count, last, err
}
