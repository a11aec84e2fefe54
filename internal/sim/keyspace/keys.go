package keyspace

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/sim/workload"
)

// alphabet is the consecutive bytes that keys are made of. Keys are treated as numbers with these
// digits.
type alphabet struct {
	first byte
	base  uint64
}

var (
	anyBytes  = alphabet{0, 256}
	printable = alphabet{' ', 95}
)

// digitsFor returns how many digits it takes to count n values, and how many values they count.
func (a alphabet) digitsFor(n uint64) (digits int, values uint64) {
	for values = 1; values < n; values *= a.base {
		digits++
	}
	return digits, values
}

// appendNumber appends value in exactly that many digits, the most significant first.
func (a alphabet) appendNumber(key []byte, digits int, value uint64) []byte {
	key = slices.Grow(key, digits)[:len(key)+digits]
	for i := len(key) - 1; i >= len(key)-digits; i-- {
		if a == anyBytes { // This spares a division.
			key[i], value = byte(value), value>>8
		} else {
			key[i], value = a.first+byte(value%a.base), value/a.base
		}
	}
	return key
}

// appendNoise appends n digits that are fixed by seed.
func (a alphabet) appendNoise(key []byte, n int, seed uint64) []byte {
	start := len(key)
	for len(key) < start+n {
		seed = workload.Mix(seed)
		key = binary.LittleEndian.AppendUint64(key, seed)
	}
	key = key[:start+max(n, 0)]
	if a != anyBytes {
		for i := start; i < len(key); i++ {
			key[i] = a.first + byte(uint64(key[i])*a.base>>8)
		}
	}
	return key
}

func (a alphabet) spells(key []byte) bool {
	return a == anyBytes || !slices.ContainsFunc(key, func(b byte) bool { return uint64(b-a.first) >= a.base })
}

// digit returns key's digit at i, which is 0 past its end.
func (a alphabet) digit(key []byte, i int) int64 {
	if i >= len(key) {
		return 0
	}
	return int64(key[i] - a.first)
}

// group is the keys that share a prefix. Their suffixes open with a number, which keeps them in
// order: slot j of the group starts in the lower half of the j-th stride.
type group struct {
	prefix []byte
	digits int
	stride uint64
}

// strideOf returns the index of a stride, such that all later ones are above key.
func (g *group) strideOf(a alphabet, key []byte) uint64 {
	suffix, inGroup := bytes.CutPrefix(key, g.prefix)
	switch {
	case !inGroup && bytes.Compare(key, g.prefix) > 0:
		return math.MaxUint64
	case !inGroup:
		return 0
	}
	// After a byte outside the alphabet, the rest count as all the lowest digit or all the highest.
	var number uint64
	low, high := int64(0), int64(a.base-1)
	for i := range g.digits {
		var digit int64
		if i < len(suffix) {
			digit = int64(suffix[i]) - int64(a.first)
		}
		clamped := min(max(digit, low), high)
		if clamped != digit {
			low, high = clamped, clamped
		}
		if number > math.MaxUint64/a.base-1 {
			return math.MaxUint64
		}
		number = number*a.base + uint64(clamped)
	}
	return number / g.stride
}

// roomyStride is how many keys a slot has room for in its opening number, suffix length permitting.
const roomyStride = 1 << 16

func (m *Map) newGroup(rng *rand.Rand, index, regions int) group {
	keys := &m.workload.Keys
	shared, digits, stride := m.groupNumbers.prefix, m.groupNumbers.digits, m.groupNumbers.stride
	prefix := m.alphabet.appendNumber(bytes.Clone(shared), digits, uint64(index)*stride+rng.Uint64N(stride))
	length := min(keys.GroupPrefixBytes.Int(rng), workload.MaxInitialKeyBytes-len(shared))
	g := group{prefix: m.alphabet.appendNoise(prefix, length-digits, rng.Uint64())}

	suffix := keys.SuffixBytes.IntAt(0)
	if keys.Suffix == workload.SuffixCounter {
		suffix = m.suffixLength(&g, rng.Uint64())
	}
	var values uint64
	g.digits, values = m.alphabet.digitsFor(uint64(regions))
	for ; g.digits < suffix && values/uint64(regions) < roomyStride; g.digits++ {
		values *= m.alphabet.base
	}
	g.stride = values / uint64(regions)
	if keys.Suffix == workload.SuffixCounter {
		g.digits, g.stride = max(g.digits, suffix), min(g.stride, roomyStride)
	}
	return g
}

func (m *Map) suffixLength(g *group, hash uint64) int {
	return min(m.workload.Keys.SuffixBytes.IntAt(unit(hash)), workload.MaxInitialKeyBytes-len(g.prefix))
}

// appendBoundary appends the first well-shaped key of a slot. Unlike its start, it is never empty
// for the first slot's sake.
func (m *Map) appendBoundary(key []byte, slot int) []byte {
	return m.appendInGroup(key, partOf(m.groupStarts, slot), slot, 0)
}

// appendInGroup appends a slot's boundary if salt is 0, and otherwise the key above it that salt
// stands for.
func (m *Map) appendInGroup(key []byte, index, slot int, salt uint64) []byte {
	g, hash := &m.groups[index], m.hash(slot, forBoundary)
	counter := m.workload.Keys.Suffix == workload.SuffixCounter
	var offset uint64
	if !counter {
		offset = hash % max(g.stride/2, 1)
	}
	if salt != 0 {
		if g.stride == 1 {
			return m.alphabet.appendNoise(m.appendInGroup(key, index, slot, 0), 2, salt)
		}
		hash = workload.Mix(salt)
		offset += 1 + hash%(g.stride-offset-1)
	}
	key = append(key, g.prefix...)
	key = m.alphabet.appendNumber(key, g.digits, uint64(slot-m.groupStarts[index])*g.stride+offset)
	if counter {
		return key
	}
	return m.alphabet.appendNoise(key, m.suffixLength(g, hash)-g.digits, hash)
}

// AppendBetween appends a random key that lies inside r and above its start, so that r can be split
// at it. It is shaped like the workload's keys, and lengthened if none of those fits. There may be
// no such key.
func (m *Map) AppendBetween(key []byte, rng *rand.Rand, r region.Range) (_ []byte, ok bool) {
	first, last := m.Touched(r)
	return m.AppendBetweenSlots(key, rng, r, first, last)
}

// AppendBetweenSlots is AppendBetween for a caller that knows which slots r touches.
func (m *Map) AppendBetweenSlots(key []byte, rng *rand.Rand, r region.Range, first, last int) (_ []byte, ok bool) {
	if last-first > 1 {
		return m.AppendKeyIn(key, rng, first+1+rng.IntN(last-first-1)), true
	}
	g := &m.groups[partOf(m.groupStarts, first)]
	if bytes.Compare(r.Start, g.prefix) < 0 && r.EndsAfter(g.prefix) {
		r.Start = g.prefix
	}
	fixed := 0 // With an empty end, the key keeps this much of the start.
	if bytes.HasPrefix(r.Start, g.prefix) && (len(r.End) == 0 || !bytes.HasPrefix(r.End, g.prefix)) {
		r.End, fixed = nil, len(g.prefix)
	}
	suffix := g.digits
	if m.workload.Keys.Suffix != workload.SuffixCounter {
		suffix = m.suffixLength(g, rng.Uint64())
	}
	a := m.alphabet
	if !a.spells(r.Start) || !a.spells(r.End) {
		a = anyBytes
	}
	return a.appendBetween(key, rng, r, fixed, len(g.prefix)+suffix)
}

// appendBetween reads r's ends as fractions, takes as many digits as it needs to find room
// between them, and adds a random part of that room to the start.
func (a alphabet) appendBetween(key []byte, rng *rand.Rand, r region.Range, fixed, length int) ([]byte, bool) {
	const plenty = 1 << 40
	base, room, digits := int64(a.base), int64(0), 0
	if len(r.End) == 0 {
		room, digits = 1, fixed
	}
	for ; room < plenty && (room < 2 || digits < length); digits++ {
		if digits == region.MaxKeyBytes {
			return key, false
		}
		room = room*base + a.digit(r.End, digits) - a.digit(r.Start, digits)
	}
	start := len(key)
	key = slices.Grow(key, digits)[:start+digits]
	carry := 1 + rng.Int64N(room-1)
	for i := digits - 1; i >= 0; i-- {
		carry += a.digit(r.Start, i)
		key[start+i] = a.first + byte(carry%base)
		carry /= base
	}
	return a.appendNoise(key, length-digits, rng.Uint64()), true
}
