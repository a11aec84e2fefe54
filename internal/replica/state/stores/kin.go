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
	t.kin = Kin{withLatest(t.kin.Clusters, more.Clusters), withAddresses(t.kin.Replicas, more.Replicas)}
}

// With returns k and more, and leaves out none of k.
func (k *Kin) With(more Kin) Kin {
	replicas := slices.Concat(k.Replicas, withAddresses(nil, more.Replicas))
	return Kin{slices.Concat(k.Clusters, more.Clusters), slices.Compact(slices.Sorted(slices.Values(replicas)))}
}

// Unrelated returns the addresses at which the operator has said that no old replica listens.
func (t *Table) Unrelated() []string { return t.gate.unrelated }

func (t *Table) noteUnrelated(at rules.Step, addresses []string) {
	if at.Version >= rules.Version8 {
		t.gate.unrelated = withAddresses(t.gate.unrelated, addresses)
	}
}

func withAddresses(known, more []string) []string {
	invalid := func(address string) bool { return rules.ValidateAddress(rules.Version7, address) != nil }
	return withLatest(known, slices.DeleteFunc(slices.Clone(latest(more, maxKin)), invalid))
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

func (k *Kin) saveReplicas() []byte { return appendAddresses(nil, k.Replicas) }

func (k *Kin) loadReplicas(d *wire.Decoder) { k.Replicas = readAddresses(d) }

func (t *Table) saveOperatorsWord() []byte {
	return appendAddresses(wire.AppendUints(nil, rules.Bit(t.gate.vouched)), t.gate.unrelated)
}

func (t *Table) loadOperatorsWord(d *wire.Decoder) {
	t.gate.vouched = d.Uint() != 0
	t.gate.unrelated = readAddresses(d)
}

func appendAddresses(buf []byte, addresses []string) []byte {
	buf = wire.AppendUints(buf, uint64(len(addresses)))
	for _, address := range addresses {
		buf = wire.AppendBytes(buf, []byte(address))
	}
	return buf
}

func readAddresses(d *wire.Decoder) (addresses []string) {
	rules.ReadEach(d, func() { addresses = append(addresses, string(d.Bytes())) })
	return addresses
}
