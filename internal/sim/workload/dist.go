package workload

import (
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"time"
)

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.3263478740408408

// Dist is a distribution of numbers that are not negative. In a file it is a number, {"min", "max"} for an even spread, or
// {"median", "p99"} for a log-normal one, which "min" and "max" may clamp. The zero Dist always gives 0.
type Dist struct {
	min, max float64
	// median is 0 unless the distribution is log-normal.
	median, p99, sigma float64
}

// largestDraw keeps the tail of an unclamped log-normal within an integer.
const largestDraw = 1 << 53

// Fixed returns the distribution that always gives v.
func Fixed(v float64) Dist { return Dist{min: v, max: v} }

// Uniform returns the even distribution from low to high.
func Uniform(low, high float64) Dist { return Dist{min: low, max: high} }

// LogNormal returns the log-normal distribution with the given median and 99th percentile.
func LogNormal(median, p99 float64) Dist {
	return Dist{max: largestDraw, median: median, p99: p99, sigma: math.Log(p99/median) / normalP99}
}

// Draw returns a random value.
func (d Dist) Draw(rng *rand.Rand) float64 {
	switch {
	case d.min == d.max:
		return d.min
	case d.median == 0:
		return d.min + rng.Float64()*(d.max-d.min)
	default:
		return d.logNormal(rng.NormFloat64())
	}
}

// Int returns a random whole value. Both ends of a uniform distribution are as likely as the rest.
func (d Dist) Int(rng *rand.Rand) int {
	if d.median == 0 && d.min != d.max {
		return d.IntAt(rng.Float64())
	}
	return int(math.Round(d.Draw(rng)))
}

// IntAt returns the whole value that the share q of all values lies below, for q in [0, 1).
func (d Dist) IntAt(q float64) int {
	if d.median == 0 {
		low, high := math.Round(d.min), math.Round(d.max)
		return int(low + math.Floor(q*(high-low+1)))
	}
	return int(math.Round(d.logNormal(math.Sqrt2 * math.Erfinv(max(2*q-1, -1+1e-15)))))
}

// Millis returns a random value, taken as milliseconds.
func (d Dist) Millis(rng *rand.Rand) time.Duration { return Millis(d.Draw(rng)).Duration() }

// usual returns a value that few draws pass.
func (d Dist) usual() float64 {
	if d.median == 0 {
		return d.max
	}
	return min(d.p99, d.max)
}

func (d Dist) logNormal(normal float64) float64 {
	return min(max(d.median*math.Exp(d.sigma*normal), d.min), d.max)
}

type distFields struct {
	Min    *float64 `json:"min,omitempty"`
	Max    *float64 `json:"max,omitempty"`
	Median *float64 `json:"median,omitempty"`
	P99    *float64 `json:"p99,omitempty"`
}

// MarshalJSON writes d as a workload file would.
func (d Dist) MarshalJSON() ([]byte, error) {
	fields := distFields{Min: &d.min, Max: &d.max}
	if d.median != 0 {
		fields.Median, fields.P99 = &d.median, &d.p99
	}
	return json.Marshal(fields)
}

// UnmarshalJSON reads a plain number, {min, max} or {median, p99}.
func (d *Dist) UnmarshalJSON(data []byte) error {
	var fields distFields
	if json.Unmarshal(data, &fields.Min) == nil {
		fields.Max = fields.Min
	} else if fields = (distFields{}); data[0] != '{' {
		return errNoDist
	} else if err := decodeObject(data, &fields); err != nil {
		return err
	}
	switch {
	case fields.Median != nil && fields.P99 != nil:
		if *fields.Median <= 0 || *fields.P99 < *fields.Median {
			return errors.New("median must be above 0, and p99 at least the median")
		}
		*d = LogNormal(*fields.Median, *fields.P99)
	case fields.Median != nil || fields.P99 != nil || fields.Min == nil || fields.Max == nil:
		return errNoDist
	default:
		*d = Dist{}
	}
	if fields.Min != nil {
		d.min = *fields.Min
	}
	if fields.Max != nil {
		d.max = *fields.Max
	}
	if d.min < 0 || d.max < d.min || d.max > largestDraw {
		return errors.New("values must lie between 0 and 2^53, and min must not be above max")
	}
	return nil
}

var errNoDist = errors.New(`want a number, {"min", "max"} or {"median", "p99"}`)
