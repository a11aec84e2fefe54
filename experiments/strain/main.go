// Command strain offers heartbeats at a fixed rate, and prints for each second how many were
// acknowledged and the longest time without an acknowledgement. run.sh, beside it, starts the
// replicas and makes trouble for them. At the end it checks the map against what was acknowledged.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
)

const (
	stores, regionsEach = 200, 1000
	// maxPending lets the stores together have several times the leader's queue outstanding.
	maxPending = 1 << 14
	// period is how often each store reports; their turns are spread over it.
	period   = 50 * time.Millisecond
	patience = 30 * time.Second
)

var bulky = flag.Bool("bulky", false, "send every report in full, with long keys, so that fewer are too many")

func key(n int) []byte {
	if *bulky {
		return fmt.Appendf(nil, "k%08d%0240d", n, 0)
	}
	return fmt.Appendf(nil, "k%08d", n)
}

func send(reporter *client.Reporter, r []region.Report) error {
	tag := (r[0].ID-1)<<32 | r[0].Counter
	if *bulky {
		return reporter.Announce(r, tag)
	}
	return reporter.Heartbeat(&r[0], tag)
}

// tally is what all stores have sent and been told.
type tally struct {
	mu                          sync.Mutex
	sent, shed, saved, answered int
	lastSaved                   time.Time
	longest                     time.Duration
	acknowledged                [stores * regionsEach]uint64
	sentBefore                  int
}

func (t *tally) hear(answers []client.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answered += len(answers)
	now := time.Now()
	for _, a := range answers {
		if a.Verdict == region.Saved {
			t.saved++
			t.acknowledged[a.Tag>>32] = max(t.acknowledged[a.Tag>>32], a.Tag&(1<<32-1))
			t.longest, t.lastSaved = max(t.longest, now.Sub(t.lastSaved)), now
		}
	}
}

// print starts a new second, and returns how many reports have no answer.
func (t *tally) print() (waiting int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	waiting = t.sent - t.answered
	log.Printf("offered %8d  shed by clients %8d  saved %8d  waiting %8d  longest pause %v",
		t.sent-t.sentBefore+t.shed, t.shed, t.saved, waiting, max(t.longest, time.Since(t.lastSaved)).Round(100*time.Microsecond))
	t.sentBefore, t.shed, t.saved, t.longest = t.sent, 0, 0, 0
	return waiting
}

// report is one store. A region's size is the number of its report.
func (t *tally) report(reporter *client.Reporter, store, rate int, start, end time.Time) {
	reports := make([]region.Report, regionsEach)
	for i := range reports {
		n, id := store*regionsEach+i, uint64(store+1)
		reports[i].Region = region.Region{
			ID: uint64(n + 1), Range: region.Range{Start: key(n), End: key(n + 1)},
			Epoch: region.Epoch{Version: 1, ConfVer: 1}, Leader: id, Term: 1, Peers: []uint64{id},
		}
	}
	next := 0
	for due := start.Add(period * time.Duration(store) / stores); due.Before(end); due = due.Add(period) {
		time.Sleep(time.Until(due))
		count, sent := rate/stores/int(time.Second/period), 0
		for ; sent < count; sent, next = sent+1, next+1 {
			r := &reports[next%regionsEach]
			r.Counter = uint64(due.Sub(start.Truncate(24*time.Hour)).Milliseconds())<<4 + uint64(sent/regionsEach)
			r.Bytes = r.Counter
			if err := send(reporter, reports[next%regionsEach:][:1]); errors.Is(err, client.ErrOverloaded) {
				break
			} else if err != nil {
				log.Fatal(err)
			}
		}
		t.mu.Lock()
		t.sent, t.shed = t.sent+sent, t.shed+count-sent
		t.mu.Unlock()
		reporter.Flush()
	}
}

func (t *tally) check(ctx context.Context, c *client.Client) error {
	for span, err := range c.Scan(ctx, region.Range{}, region.Filter{}) {
		if err != nil {
			return err
		}
		if !span.IsGap() && span.Bytes >= t.acknowledged[span.ID-1] {
			t.acknowledged[span.ID-1] = 0
		}
	}
	for n, size := range t.acknowledged {
		if size != 0 {
			return fmt.Errorf("region %d has lost its acknowledged size %d", n+1, size)
		}
	}
	log.Print("the map holds all that was acknowledged")
	return nil
}

func run(endpoints []string, rate int, duration time.Duration) error {
	ctx := context.Background()
	c, err := client.New(client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer c.Close()
	for store := range uint64(stores) {
		if err := c.RegisterStore(ctx, client.Store{ID: store + 1, Address: "127.0.0.1:1"}); err != nil {
			return err
		}
	}
	start := time.Now()
	t := &tally{lastSaved: start}
	var reporting sync.WaitGroup
	for store := range stores {
		reporter := c.NewReporter(client.ReporterConfig{OnAnswers: t.hear, MaxPending: maxPending})
		reporting.Go(func() { t.report(reporter, store, rate, start, start.Add(duration)) })
	}
	for now := range time.Tick(time.Second) {
		if waiting := t.print(); waiting == 0 && now.Sub(start) > duration {
			break
		} else if now.Sub(start) > duration+patience {
			return fmt.Errorf("%d reports were never answered", waiting)
		}
	}
	reporting.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.check(ctx, c)
}

func main() {
	endpoints := flag.String("endpoints", "", "the replicas, separated by commas")
	rate := flag.Int("rate", 200_000, "heartbeats a second")
	duration := flag.Duration("for", 10*time.Second, "how long to offer them")
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := run(strings.Split(*endpoints, ","), *rate, *duration); err != nil {
		log.Fatal(err)
	}
}
