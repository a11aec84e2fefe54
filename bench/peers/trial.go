package main

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quarry.example/quarry/server/internal/sim/alarm"
	"quarry.example/quarry/server/internal/sim/measure"
)

const (
	// longestLateness is the p99 of the driver's lateness above which it was itself the limit.
	longestLateness = 2 * time.Millisecond
	// longestBacklog is how much work may be waiting before a trial of a search is cut short.
	longestBacklog = 2 * time.Second
	// keptUpShare is the share of the offered rate that a service answers unless it is saturated.
	keptUpShare = 0.95
)

// load is open-loop work: each client ticks once a period, at its own offset, answered or not.
type load struct {
	meter   *meter
	clients int
	period  time.Duration
	// rate is the items a second, over all clients, and issue starts one tick's items.
	rate  float64
	issue func(client, count int, due time.Duration)
	// grain is a pacer's shortest sleep, which counts in the latencies. Wake-ups cost the driver
	// more than calls do.
	grain time.Duration
	// maxBacklog ends the trial once this many items are waiting. With 0 it runs to its end.
	maxBacklog int
}

// outcome is what came of offering one load.
type outcome struct {
	// answered is the items a second from the first due time to the last answer.
	offered, answered     float64
	p50, p99, lateness    time.Duration
	cutShort              bool
	driverCPU, busiestCPU float64
}

func (o outcome) keptUp() bool { return !o.cutShort && o.answered >= keptUpShare*o.offered }

func (o outcome) held(limit time.Duration) bool { return o.keptUp() && o.p99 < limit }

// String gives the outcome in full.
func (o outcome) String() string {
	return fmt.Sprintf("%s/s p50 %s p99 %s late %s cpu %.1f+%.1f", si(o.answered), ms(o.p50), ms(o.p99), ms(o.lateness), o.busiestCPU, o.driverCPU)
}

// trial offers a load for a time, and waits for its answers.
func (b *bench) trial(l load, length time.Duration) (outcome, error) {
	const headStart = 10 * time.Millisecond
	cpu := b.members.watchCPU()
	start := clock.Now() + headStart
	var cut atomic.Bool
	guard := time.NewTicker(headStart)
	defer guard.Stop()
	lateness := make([]measure.Histogram, min(runtime.GOMAXPROCS(0), l.clients))
	var pacers errgroup.Group
	for p := range lateness {
		pacers.Go(func() error {
			return l.pace(p, len(lateness), measure.Period{From: start, To: start + length}, &cut, &lateness[p])
		})
	}
	for ; clock.Now() < start+length && !cut.Load(); <-guard.C {
		cut.Store(l.meter.err() != nil || l.maxBacklog > 0 && l.meter.outstanding() > l.maxBacklog)
	}
	l.meter.fail(pacers.Wait())
	waits, last, err := l.meter.drain()
	for p := 1; p < len(lateness); p++ {
		lateness[0].Merge(&lateness[p])
	}
	o := outcome{
		offered: l.rate, answered: float64(waits.Count()) / (last - start).Seconds(), cutShort: cut.Load(),
		p50: waits.Quantile(0.5), p99: waits.Quantile(0.99), lateness: lateness[0].Quantile(0.99),
	}
	o.busiestCPU, o.driverCPU = cpu()
	fmt.Fprintf(os.Stderr, "  offered %s/s: %v\n", si(l.rate), o)
	return o, err
}

// pace issues the ticks of the clients first, first+step and so on.
func (l *load) pace(first, step int, during measure.Period, cut *atomic.Bool, lateness *measure.Histogram) error {
	timer, err := alarm.New()
	if err != nil {
		return err
	}
	defer timer.Close()
	perTick := l.rate * l.period.Seconds() / float64(l.clients)
	for round := 0.0; ; round++ {
		for client := first; client < l.clients; client += step {
			offset := float64(client) / float64(l.clients)
			due := during.From + time.Duration((round+offset)*float64(l.period))
			if due >= during.To || cut.Load() {
				return nil
			}
			// The golden ratio spreads the rounding, so that stores don't all round up together.
			carry := float64(client) * math.Phi
			count := int((round+1)*perTick+carry) - int(round*perTick+carry)
			if count == 0 {
				continue
			}
			if now := clock.Now(); due > now {
				timer.WaitUntil(clock.Local(max(due, now+l.grain)))
			}
			lateness.Add(clock.Now()-due, 1)
			l.meter.offer(client, count)
			l.issue(client, count, due)
		}
	}
}

// search finds the highest rate held with p99 under limit, and the highest rate answered at all.
func (b *bench) search(start float64, limit time.Duration, at func(rate float64) load) (string, error) {
	outcomes, err := climb(start, limit, func(rate float64) (outcome, error) {
		l := at(rate)
		if l.maxBacklog == 0 {
			l.maxBacklog = int(rate * longestBacklog.Seconds())
		}
		return b.trial(l, b.Trial)
	})
	var trials []string
	var most outcome
	held := "none"
	for _, o := range outcomes {
		trials = append(trials, o.brief())
		if o.answered > most.answered {
			most = o
		}
	}
	if best := highestHeld(outcomes, limit); best.offered > 0 {
		held = best.String()
	}
	return fmt.Sprintf("held %s; most %v; p99 at %s", held, most, strings.Join(trials, " ")), err
}

// brief gives the rate and its p99, or the rate answered. A star marks a late driver.
func (o outcome) brief() string {
	text := si(o.offered) + "=" + ms(o.p99)
	if !o.keptUp() {
		text = si(o.offered) + ">" + si(o.answered)
	}
	if o.lateness > longestLateness {
		text += "*"
	}
	return text
}

// climb doubles the rate until the service saturates. If no rate held, it halves the first until
// one does. Then it bisects above the highest that held, which leaves steps of 19%.
func climb(start float64, limit time.Duration, try func(rate float64) (outcome, error)) (outcomes []outcome, err error) {
	const halvings, bisections = 2, 2
	keptUpAt := func(rate float64) bool {
		var o outcome
		o, err = try(rate)
		outcomes = append(outcomes, o)
		return o.keptUp()
	}
	best := func() float64 { return highestHeld(outcomes, limit).offered }
	for rate := start; keptUpAt(rate) && err == nil; {
		rate *= 2
	}
	for i := 1; i <= halvings && best() == 0 && err == nil; i++ {
		keptUpAt(math.Ldexp(start, -i))
	}
	for i := 1; i <= bisections && best() > 0 && err == nil; i++ {
		keptUpAt(best() * math.Exp2(math.Ldexp(1, -i)))
	}
	return outcomes, err
}

func highestHeld(outcomes []outcome, limit time.Duration) (best outcome) {
	for _, o := range outcomes {
		if o.held(limit) && o.offered > best.offered {
			best = o
		}
	}
	return best
}

// ms writes a time in milliseconds, to about three digits.
func ms(d time.Duration) string { return digits(d.Seconds() * 1e3) }

func si(n float64) string {
	if n >= 1e6 {
		return digits(n/1e6) + "M"
	}
	return digits(n/1e3) + "k"
}

func digits(n float64) string {
	if n >= 100 {
		return fmt.Sprintf("%.0f", n)
	}
	return fmt.Sprintf("%.3g", n)
}
