package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Rand returns a generator that depends only on the workload's seed, a name for its purpose and
// some numbers, such as a load entry's index and a host's.
func (w *Workload) Rand(purpose string, numbers ...int) *rand.Rand {
	stream := xxhash.Sum64String(purpose)
	for _, n := range numbers {
		stream = Mix(stream + uint64(n))
	}
	return rand.New(rand.NewPCG(Mix(w.Seed), stream))
}

// Mix scrambles x, one to one. It is the SplitMix64 step.
func Mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// PoissonGap returns the time to the next arrival of a Poisson process.
func PoissonGap(rng *rand.Rand, perSecond float64) time.Duration {
	const longest = 1e9 // seconds; keeps a sum of gaps within a Duration
	return time.Duration(min(rng.ExpFloat64()/perSecond, longest) * 1e9)
}

// Zipf draws ranks from 0 to n-1, rank r with a weight of (r+1)^-exponent. Unlike the standard
// library's, it takes any exponent from 0 up. It uses Hörmann and Derflinger's rejection-inversion,
// so it needs no table.
type Zipf struct {
	n, exponent       float64
	low, high, accept float64
}

// NewZipf returns the distribution over n ranks.
func NewZipf(n int, exponent float64) Zipf {
	z := Zipf{n: float64(n), exponent: exponent}
	z.low, z.high = z.area(1.5)-1, z.area(z.n+0.5)
	z.accept = 2 - z.areaInverse(z.area(2.5)-z.Weight(1))
	return z
}

// Weight returns the relative weight of a rank.
func (z *Zipf) Weight(rank int) float64 { return math.Pow(float64(rank+1), -z.exponent) }

// Draw returns a random rank.
func (z *Zipf) Draw(rng *rand.Rand) int {
	for {
		u := z.high + rng.Float64()*(z.low-z.high)
		x := z.areaInverse(u)
		k := min(max(math.Round(x), 1), z.n)
		if k-x <= z.accept || u >= z.area(k+0.5)-z.Weight(int(k)-1) {
			return int(k) - 1
		}
	}
}

// area is the integral of t^-exponent from 1 to x.
func (z *Zipf) area(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *Zipf) areaInverse(a float64) float64 {
	if z.exponent == 1 {
		return math.Exp(a)
	}
	return math.Exp(math.Log1p(max(a*(1-z.exponent), -1)) / (1 - z.exponent))
}
