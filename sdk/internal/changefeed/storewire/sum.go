package storewire

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"quarry.example/quarry/region"
)

// WithSum is the Through of a scan to attach all that a store owns of its ranges, without naming any of that. The answer
// is then Summed, with one part for each range asked for. If it cannot be, it has only the parts that were in the way.
// A store without CanSum takes it for an ordinary scan, so it may be asked before its abilities are known.
const WithSum = WithPromises - 1

// Sum stands for a set of keys, in 128 bits. Each range adds the hash of its end, less that of its start. A border between neighbours
// cancels, so two lists of the same keys have one sum however each is cut. Lists of other keys, or of some twice, do only by chance.
type Sum struct{ high, low uint64 }

// SumOf returns that of one range.
func SumOf(keys region.Range) Sum { return SumTo(keys.End).Minus(SumFrom(keys.Start)) }

// SumFrom returns what is taken off for a range's start.
func SumFrom(start []byte) Sum {
	hash := sha256.Sum256(start)
	return Sum{binary.BigEndian.Uint64(hash[:]), binary.BigEndian.Uint64(hash[8:])}
}

// SumTo returns what is added for a range's end. It is SumFrom of the next one's start.
func SumTo(end []byte) Sum {
	if len(end) == 0 {
		return Sum{}
	}
	return SumFrom(end)
}

// Plus returns the sum of two sets that have no key in common.
func (s Sum) Plus(other Sum) Sum {
	low, carry := bits.Add64(s.low, other.low, 0)
	return Sum{s.high + other.high + carry, low}
}

// Minus returns the sum of a set without some of its keys.
func (s Sum) Minus(other Sum) Sum {
	low, borrow := bits.Sub64(s.low, other.low, 0)
	return Sum{s.high - other.high - borrow, low}
}
