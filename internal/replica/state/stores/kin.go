package stores

import (
	"slices"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// maxKin is how many clusters, and how many addresses, are kept: those heard of last.
const maxKin = 256

// Kin is what a restored cluster knows of the others in which its stores may have run: its ancestors, and other restores of
// those. Its lists are replaced, never changed.
type Kin struct {
	Clusters []uint64
	// Replicas are the addresses that their members have had.
	Replicas []string
}

// Kin returns what backups, folders and the operator have said.
func (t *Table) Kin() Kin { return t.kin }

// NoteKin adds to that.
func (t *Table) NoteKin(more Kin) {
	replicas := slices.DeleteFunc(slices.Clone(latest(more.Replicas, maxKin)), func(address string) bool { return rules.ValidateAddress(rules.Version7, address) != nil })
	t.kin = Kin{withLatest(t.kin.Clusters, more.Clusters), withLatest(t.kin.Replicas, replicas)}
}

func withLatest[T comparable](known, more []T) []T {
	known = slices.Clone(known)
	for _, item := range latest(more, maxKin) {
		if item != *new(T) {
			known = append(slices.DeleteFunc(known, func(other T) bool { return other == item }), item)
		}
	}
	return latest(known, maxKin)
}

// KinOf returns the clusters that a folder has been in, and what its roll says of theirs.
func KinOf(folder *quarryv1.Folder) Kin {
	clusters := slices.Clone(folder.GetRoll().GetClusters())
	for _, d := range latest(folder.GetDepartures(), maxHistory) {
		clusters = append(clusters, d.GetCluster())
	}
	return Kin{append(clusters, folder.GetClusterId()), folder.GetRoll().GetReplicas()}
}

func (k *Kin) saveClusters() []byte { return wire.AppendUints(nil, k.Clusters...) }

func (k *Kin) loadClusters(d *wire.Decoder) {
	for d.More() && d.Err() == nil {
		k.Clusters = append(k.Clusters, d.Uint())
	}
}

func (k *Kin) saveReplicas() []byte {
	buf := wire.AppendUints(nil, uint64(len(k.Replicas)))
	for _, address := range k.Replicas {
		buf = wire.AppendBytes(buf, []byte(address))
	}
	return buf
}

func (k *Kin) loadReplicas(d *wire.Decoder) {
	rules.ReadEach(d, func() { k.Replicas = append(k.Replicas, string(d.Bytes())) })
}
