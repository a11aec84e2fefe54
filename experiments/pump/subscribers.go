//go:build linux

package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

type cohort struct {
	resolved       []atomic.Uint64
	changes, wrong atomic.Int64
	mu             sync.Mutex
	delays, lags   []int64
}

func age(at region.Timestamp) int64 { return time.Since(at.Time()).Milliseconds() }

func (g *cohort) read(i int, c *client.Client, keys region.Range, ready func()) {
	for feed := must(c.Subscribe(ctx, client.SubscribeOptions{Range: keys})); ; {
		batch := must(feed.Next())
		g.changes.Add(int64(len(batch.Changes)))
		resolved := region.Timestamp(g.resolved[i].Load())
		for j := range batch.Changes {
			at := batch.Changes[j].Timestamp
			if at <= resolved {
				g.wrong.Add(1)
			}
			if rand.Uint32()%64 == 0 {
				g.mu.Lock()
				g.delays = append(g.delays, age(at))
				g.mu.Unlock()
			}
		}
		if batch.Resolved != 0 {
			g.resolved[i].Store(uint64(batch.Resolved))
			ready()
		}
	}
}

func (g *cohort) ages() (all []int64) {
	for i := range g.resolved {
		all = append(all, age(region.Timestamp(g.resolved[i].Load())))
	}
	return all
}

func p99(all []int64) int64 {
	slices.Sort(all)
	return append(all, 0)[len(all)*99/100]
}

// prepareHeap touches as much memory as the subscribers come to use, and returns a ballast that keeps it. They stand for a thousand
// processes. As one, they would collect four times in the load's first 300 ms, and that would be most of the worst second's lag.
func prepareHeap() (ballast []byte) {
	ballast = make([]byte, 1<<30)
	touched := make([]byte, 600<<20)
	for i := 0; i < len(touched); i += os.Getpagesize() {
		touched[i] = 1
	}
	runtime.GC()
	return ballast
}

func runSubscribers() {
	if *warm {
		defer runtime.KeepAlive(prepareHeap())
	}
	narrows, wides := &cohort{resolved: make([]atomic.Uint64, *narrow)}, &cohort{resolved: make([]atomic.Uint64, *wide)}
	var ready sync.WaitGroup
	ready.Add(*narrow + *wide)
	var c *client.Client
	for i := range *narrow {
		if i%3 == 0 {
			c = connect()
		}
		from := rand.IntN(*regions - *width)
		go narrows.read(i, c, span(from, from+*width), sync.OnceFunc(ready.Done))
	}
	for i := range *wide {
		go wides.read(i, connect(), region.Range{}, sync.OnceFunc(ready.Done))
	}
	ready.Wait()
	go func() {
		for range time.Tick(37 * time.Millisecond) {
			for _, g := range []*cohort{narrows, wides} {
				g.mu.Lock()
				g.lags = append(g.lags, g.ages()...)
				g.mu.Unlock()
			}
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println() {
		switch lines.Text() {
		case "current":
			fmt.Print(slices.Max(slices.Concat(narrows.ages(), wides.ages())) < 600)
		case "totals":
			fmt.Print("each wide one got ", wides.changes.Load()/int64(max(*wide, 1)), " narrow ones ", narrows.changes.Load(), " after resolved ", narrows.wrong.Load()+wides.wrong.Load())
		default:
			for i, g := range []*cohort{narrows, wides} {
				g.mu.Lock()
				fmt.Printf("%s delivery=%d lag=%d ", [...]string{"narrow", "wide"}[i], p99(g.delays), p99(g.lags))
				g.delays, g.lags = nil, nil
				g.mu.Unlock()
			}
		}
	}
}
