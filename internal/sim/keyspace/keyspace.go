// Package keyspace derives a workload's initial map from its seed, and picks keys in it.
//
// A Map holds nothing for each region, so any process can ask for any part of a huge map. The
// range of initial region i is called slot i; slots stay put while regions split and merge.
// A Map is read-only and may be shared. A Picker belongs to one goroutine.
package keyspace

import (
	"bytes"
	"iter"
	"math"
	"math/bits"
	"math/rand/v2"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

const (
	// copies is how many stores hold a region, if there are that many.
	copies = 3
	// BytesPerKey relates a simulated region's key count to its size.
	BytesPerKey = 100
)

// Map is the initial regions of a workload.
type Map struct {
	workload *workload.Workload
	seed     uint64
	origin   Origin
	alphabet alphabet
	groups   []group
	// groupNumbers describes the numbers that follow the shared prefix, and keep the groups in order.
	groupNumbers group
	// groupStarts and storeStarts each end with the number of regions.
	groupStarts []int
	storeStarts []int
	// byStore puts slots in an order in which each store's are consecutive.
	byStore shuffle
	// end is where the last slot ends.
	end []byte
}

// Origin fits an initial map into a cluster that may have been used before.
type Origin struct {
	// FirstID is the first of the regions' IDs, which are consecutive in key order.
	FirstID uint64
	// Version is that of every initial region.
	Version uint64
}

// New returns the initial map of w, for a cluster that has never held a region.
func New(w *workload.Workload, firstID uint64) *Map { return NewAt(w, Origin{firstID, 1}) }

// NewAt returns the initial map of w. Its stores have IDs from 1.
func NewAt(w *workload.Workload, origin Origin) *Map {
	rng := w.Rand("keyspace")
	m := &Map{workload: w, seed: rng.Uint64(), origin: origin, alphabet: anyBytes}
	if w.Keys.Suffix == workload.SuffixText {
		m.alphabet = printable
	}
	regions := w.Cluster.Regions
	m.byStore = newShuffle(regions, rng.Uint64())
	m.storeStarts = starts(apportion(regions, w.Cluster.Stores, w.Cluster.StoreSkew))

	counts := apportion(regions-w.Keys.Groups, w.Keys.Groups, w.Keys.GroupSkew)
	rng.Shuffle(len(counts), func(i, j int) { counts[i], counts[j] = counts[j], counts[i] })
	shared := m.alphabet.appendNoise(nil, w.Keys.SharedPrefixBytes, rng.Uint64())
	if w.HasSickStores() {
		shared, m.end = append([]byte{'m'}, shared[min(len(shared), 1):]...), []byte{'n'}
	}
	digits, values := m.alphabet.digitsFor(uint64(w.Keys.Groups))
	m.groupNumbers = group{prefix: shared, digits: digits, stride: values / uint64(w.Keys.Groups)}
	for g := range counts {
		counts[g]++
		m.groups = append(m.groups, m.newGroup(rng, g, counts[g]))
	}
	m.groupStarts = starts(counts)
	return m
}

// apportion divides total into parts with Zipf weights.
func apportion(total, parts int, exponent float64) []int {
	zipf := workload.NewZipf(parts, exponent)
	var all, sofar float64
	for rank := range parts {
		all += zipf.Weight(rank)
	}
	counts, given := make([]int, parts), 0
	for rank := range counts {
		sofar += zipf.Weight(rank)
		counts[rank] = int(math.Round(sofar/all*float64(total))) - given
		given += counts[rank]
	}
	return counts
}

func starts(counts []int) []int {
	result := make([]int, len(counts)+1)
	for i, count := range counts {
		result[i+1] = result[i] + count
	}
	return result
}

// partOf returns the part that holds item i, given the parts' starts.
func partOf(starts []int, i int) int {
	// The search has no branch to mispredict: a difference that is shifted right is all ones if it is negative.
	part := 0
	for left := len(starts); left > 1; left -= left / 2 {
		part += left / 2 &^ ((i - starts[part+left/2]) >> (bits.UintSize - 1))
	}
	return part
}

// hash returns a number fixed by the seed, a slot and what the number is for.
func (m *Map) hash(slot int, purpose uint64) uint64 {
	return workload.Mix(m.seed + uint64(slot)<<3 + purpose)
}

const (
	forBoundary = iota
	forBytes
	forPeers
	forHotKey
)

// unit turns a hash into a number in [0, 1).
func unit(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

// Regions returns the number of initial regions.
func (m *Map) Regions() int { return m.workload.Cluster.Regions }

// ID returns the ID of a slot's initial region.
func (m *Map) ID(slot int) uint64 { return m.origin.FirstID + uint64(slot) }

const initialTerm = 1

func (m *Map) initialEpoch() region.Epoch { return region.Epoch{Version: m.origin.Version, ConfVer: 1} }

// InitialSlot returns r's slot, if r has the ID, epoch and term of an initial region.
func (m *Map) InitialSlot(r *region.Region) (slot int, ok bool) {
	return int(r.ID - m.origin.FirstID), r.ID-m.origin.FirstID < uint64(m.Regions()) && r.Epoch == m.initialEpoch() && r.Term == initialTerm
}

// Fill makes r a slot's initial region, reusing r's slices.
func (m *Map) Fill(r *region.Region, slot int) {
	m.FillShape(r, slot)
	r.Bytes = m.Bytes(slot)
	r.Keys = r.Bytes / BytesPerKey
}

// FillShape is Fill for all but the size.
func (m *Map) FillShape(r *region.Region, slot int) {
	r.ID, r.Epoch, r.Term = m.ID(slot), m.initialEpoch(), initialTerm
	r.Range.Start = m.AppendStart(r.Range.Start[:0], slot)
	r.Range.End = m.AppendStart(r.Range.End[:0], slot+1)
	r.Peers = m.AppendPeers(r.Peers[:0], slot)
	r.Leader = r.Peers[0]
}

// Bytes returns a slot's initial size.
func (m *Map) Bytes(slot int) uint64 {
	return uint64(m.workload.Cluster.RegionBytes.IntAt(unit(m.hash(slot, forBytes))))
}

// Leader returns the store that leads a slot's initial region.
func (m *Map) Leader(slot int) uint64 {
	return uint64(partOf(m.storeStarts, m.byStore.backward(slot))) + 1
}

// AppendPeers appends the stores that hold a slot's initial region, its leader first.
func (m *Map) AppendPeers(peers []uint64, slot int) []uint64 {
	stores, leader := uint64(m.workload.Cluster.Stores), m.Leader(slot)
	step := 1 + m.hash(slot, forPeers)%max((stores-1)/(copies-1), 1)
	for i := range min(copies, stores) {
		peers = append(peers, (leader-1+i*step)%stores+1)
	}
	return peers
}

// LedBy yields the slots whose initial regions a store leads, in no order.
func (m *Map) LedBy(store uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := m.storeStarts[store-1]; i < m.storeStarts[store]; i++ {
			if !yield(m.byStore.forward(i)) {
				return
			}
		}
	}
}

// HostOf returns the index of the store host that runs a store.
func (m *Map) HostOf(store uint64) int { return int(store-1) % m.workload.Cluster.StoreHosts }

// OnHost returns how many initial regions the stores of a host lead.
func (m *Map) OnHost(host int) (regions int) {
	for i := host; i < m.workload.Cluster.Stores; i += m.workload.Cluster.StoreHosts {
		regions += m.storeStarts[i+1] - m.storeStarts[i]
	}
	return regions
}

// End returns where the last slot ends. That is the end of the keyspace, unless the workload has
// sick stores: the keys from there on are theirs.
func (m *Map) End() []byte { return bytes.Clone(m.end) }

// IsSick reports whether a range starts among the sick stores' keys.
func (m *Map) IsSick(r region.Range) bool { return m.end != nil && bytes.Compare(r.Start, m.end) >= 0 }

// InitialVersion returns the version of every initial region.
func (m *Map) InitialVersion() uint64 { return m.origin.Version }

// AppendStart appends the key at which a slot starts. That of slot 0 is empty, and that of slot
// Regions() is End.
func (m *Map) AppendStart(key []byte, slot int) []byte {
	switch slot {
	case 0:
		return key
	case m.Regions():
		return append(key, m.end...)
	}
	return m.appendBoundary(key, slot)
}

// Range returns the keys of the slots from low up to, but not including, high.
func (m *Map) Range(low, high int) region.Range {
	return region.Range{Start: m.AppendStart(nil, low), End: m.AppendStart(nil, high)}
}

// Slots returns the slots of a span, from low up to, but not including, high. There is at least one.
func (m *Map) Slots(span workload.Span) (low, high int) {
	n := m.Regions()
	low = min(int(math.Round(span[0]*float64(n))), n-1)
	return low, max(int(math.Round(span[1]*float64(n))), low+1)
}

// SpanRange returns the keys of a span.
func (m *Map) SpanRange(span workload.Span) region.Range { return m.Range(m.Slots(span)) }

// SlotOf returns the slot that holds key.
func (m *Map) SlotOf(key []byte) int {
	g := int(min(m.groupNumbers.strideOf(m.alphabet, key), uint64(len(m.groups)-1)))
	for g > 0 && bytes.Compare(m.groups[g].prefix, key) > 0 {
		g--
	}
	first, count := m.groupStarts[g], m.groupStarts[g+1]-m.groupStarts[g]
	var scratch [128]byte
	// The number that opens the key's suffix is in the stride of its slot or of the next.
	index := int(min(m.groups[g].strideOf(m.alphabet, key), uint64(count-1)))
	for index >= 0 && bytes.Compare(m.appendInGroup(scratch[:0], g, first+index, 0), key) > 0 {
		index--
	}
	return max(first+index, 0)
}

// Touched returns the first and the last slot that share a key with r.
func (m *Map) Touched(r region.Range) (first, last int) {
	first, last = m.SlotOf(r.Start), m.Regions()-1
	if len(r.End) > 0 {
		var scratch [128]byte
		last = m.SlotOf(r.End)
		if bytes.Equal(m.AppendStart(scratch[:0], last), r.End) {
			last--
		}
	}
	return first, last
}

// AppendKeyIn appends a random key of a slot, above its start.
func (m *Map) AppendKeyIn(key []byte, rng *rand.Rand, slot int) []byte {
	return m.appendInGroup(key, partOf(m.groupStarts, slot), slot, rng.Uint64()|1)
}

// shuffle is a random permutation that needs no table: a Feistel network, walked until it lands
// below n.
type shuffle struct {
	n, seed, mask uint64
	half          uint
}

const shuffleRounds = 4

func newShuffle(n int, seed uint64) shuffle {
	s := shuffle{n: uint64(n), seed: seed, half: 1}
	for 1<<(2*s.half) < s.n {
		s.half++
	}
	s.mask = 1<<s.half - 1
	return s
}

func (s *shuffle) round(x, round uint64) uint64 { return workload.Mix(s.seed+x<<2+round) & s.mask }

func (s *shuffle) forward(i int) int {
	for x := uint64(i); ; {
		left, right := x>>s.half, x&s.mask
		for round := range uint64(shuffleRounds) {
			left, right = right, left^s.round(right, round)
		}
		x = left<<s.half | right
		if x < s.n {
			return int(x)
		}
	}
}

func (s *shuffle) backward(i int) int {
	for x := uint64(i); ; {
		left, right := x>>s.half, x&s.mask
		for round := uint64(shuffleRounds); round > 0; round-- {
			left, right = right^s.round(left, round-1), left
		}
		x = left<<s.half | right
		if x < s.n {
			return int(x)
		}
	}
}
