//go:build linux

package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/storefeed"
)

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// startOf gives 32 bytes, of which 11 are common to each of 1,000 tables.
func startOf(b []byte, r int) []byte {
	each, order := *regions/1000, binary.BigEndian
	b = append(order.AppendUint64(append(b, 't'), uint64(r/each)), "_r"...)
	b = order.AppendUint64(order.AppendUint64(order.AppendUint16(b, uint16(r%each)), mix(uint64(r))), mix(uint64(r)+7))
	return append(b, "pad"...)
}

func keyOf(b []byte, r int, row uint32) []byte { return append(startOf(b[:0], r), byte(row)) }

func span(from, to int) (keys region.Range) {
	if from > 0 {
		keys.Start = startOf(make([]byte, 0, 32), from)
	}
	if to < *regions {
		keys.End = startOf(make([]byte, 0, 32), to)
	}
	return keys
}

// regionNear returns key's region, or the one before.
func regionNear(key []byte) int {
	var padded [13]byte
	copy(padded[:], key)
	each := *regions / 1000
	return max(int(binary.BigEndian.Uint64(padded[1:]))*each+min(int(binary.BigEndian.Uint16(padded[11:])), each)-1, 0)
}

// past has each region's changes as a chain, the newest first.
type past struct {
	newest  []atomic.Uint32
	changes []change
	value   []byte
}

type change struct {
	at            region.Timestamp
	previous, row uint32
}

func (*past) Contents(region.Range, region.Timestamp, func(region.Change) error) error { return nil }

func (p *past) History(keys region.Range, after, through region.Timestamp, yield func(region.Change) error) error {
	var room [40]byte
	var found []change
	for r := regionNear(keys.Start); r < *regions && keys.EndsAfter(startOf(room[:0], r)); r++ {
		if len(keys.Start) > 0 && r+1 < *regions && bytes.Compare(startOf(room[:0], r+1), keys.Start) <= 0 {
			continue
		}
		found = found[:0]
		for i := p.newest[r].Load(); i != 0 && p.changes[i].at > after; i = p.changes[i].previous {
			found = append(found, p.changes[i])
		}
		slices.SortFunc(found, func(a, b change) int { return cmp.Or(cmp.Compare(a.row, b.row), cmp.Compare(a.at, b.at)) })
		for _, c := range found {
			if key := keyOf(nil, r, c.row); c.at <= through && keys.Contains(key) {
				if err := yield(region.Change{Key: key, Value: p.value, Timestamp: c.at}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// led is a region. While its version is even it is split in two, which move together.
type led struct{ region, store, term, row, version int32 }

// hotFrom returns the regions of a hot range, or all if there is none.
func hotFrom(all []led, first int) []led {
	if *hot == 0 {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(l led) bool { return int(l.region) < first || int(l.region) >= first+*hot })
}

// mostSplits is how often one region may split.
const mostSplits = 8

func (l *led) epoch() region.Epoch {
	return region.Epoch{Version: uint64(l.version), ConfVer: uint64(l.term)}
}

func (l *led) reports(store uint64) []region.Report {
	whole := region.Region{
		ID: *firstID + uint64(l.region), Range: span(int(l.region), int(l.region)+1), Epoch: l.epoch(), Leader: store, Term: uint64(l.term), Peers: []uint64{store},
	}
	reports := []region.Report{{Region: whole}}
	if l.version%2 == 0 {
		middle := keyOf(nil, int(l.region), 128)
		reports[0].Range.End, whole.Range.Start, whole.ID = middle, middle, whole.ID+uint64(*regions)*uint64(l.version/2)
		reports = append(reports, region.Report{Region: whole})
	}
	return reports
}

// splitOrMerge does so in a hard surge.
func splitOrMerge(l *led, factor float64, report func(*led)) {
	if *hard && factor > 1 && l.version < 2*mostSplits {
		l.version++
		report(l)
	}
}

func jumpedTo() int { return *regions * 11 / 20 }

// runHost has one goroutine that takes a timestamp every 5 ms, makes the writes and moves that are due, and ticks a twentieth of its stores.
func runHost() {
	debug.SetGCPercent(300)
	c := connect()
	idle := 0
	if *busyStart {
		idle = *patience
	}
	history := &past{make([]atomic.Uint32, *regions), make([]change, 1+int(float64(*rate / *hosts)**surge)*(*seconds+idle+10)), make([]byte, *size)}
	must(c.Timestamp(ctx))
	server := storefeed.NewServer(c.ClusterID())
	address := must(server.Listen(ctx, storefeed.ListenConfig{Address: fmt.Sprintf("%s:%d", *ip, 7700+*index)}))
	feeds := make([]*storefeed.Store, *stores / *hosts)
	idOf := func(s int32) uint64 { return uint64(int(s)**hosts + *index + 1) }
	for s := range feeds {
		feeds[s] = storefeed.New(idOf(int32(s)), history)
		server.Add(feeds[s])
		check(c.RegisterStore(ctx, client.Store{ID: idOf(int32(s)), Address: address}))
	}
	var unanswered atomic.Int64
	reporter := c.NewReporter(client.ReporterConfig{OnAnswers: func(answers []client.Answer) {
		for _, a := range answers {
			check(a.Err)
		}
		unanswered.Add(-int64(len(answers)))
	}})
	report := func(l *led) {
		unanswered.Add(1)
		check(reporter.Announce(l.reports(idOf(l.store)), 0))
	}
	adopt := func(l *led, h storefeed.Handover) {
		h.Epoch, h.Term = l.epoch(), uint64(l.term)
		check(feeds[l.store].Adopt(h))
		report(l)
	}
	var all []led
	for r := range *regions {
		if s := int(mix(uint64(r)+mix(*seed)) % uint64(len(feeds)**hosts)); s%*hosts == *index {
			all = append(all, led{int32(r), int32(s / *hosts), 1, 0, 1})
			for adopt(&all[len(all)-1], storefeed.Handover{Range: span(r, r+1)}); unanswered.Load() > 8000; {
				time.Sleep(time.Millisecond)
			}
		}
	}
	all, jumped := hotFrom(all, *regions/20), hotFrom(all, jumpedTo())
	for unanswered.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	var factor atomic.Uint64
	var written, longest atomic.Int64
	work := func() {
		var key []byte
		var writesDue, movesDue float64
		var n uint32
		start, last, ticked := time.Now(), time.Now(), 0
		for range time.Tick(5 * time.Millisecond) {
			now, at := must(c.Timestamp(ctx)), time.Now()
			longest.Store(max(longest.Load(), at.Sub(last).Milliseconds()))
			share, f := min(at.Sub(last).Seconds(), 0.05)/float64(*hosts), math.Float64frombits(factor.Load())
			if *hard && f > 1 {
				all = jumped
			}
			writesDue, movesDue, last = writesDue+share*f*float64(*rate), movesDue+share*min(f, 1)*float64(*moves), at
			for l := &all[rand.IntN(len(all))]; writesDue >= 1; writesDue-- {
				if n%8 == 0 { // Eight writes in a row to one region spare the stores' cache misses.
					l = &all[rand.IntN(len(all))]
				}
				n, l.row = n+1, (l.row+1)%256
				key = keyOf(key, int(l.region), uint32(l.row))
				check(feeds[l.store].Begin(uint64(n), key))
				check(feeds[l.store].Stamp(uint64(n), key, now))
				history.changes[n] = change{now, history.newest[l.region].Load(), uint32(l.row)}
				history.newest[l.region].Store(n)
				check(feeds[l.store].Commit(uint64(n), region.Change{Key: key, Value: history.value, Timestamp: now}))
			}
			for written.Store(int64(n)); movesDue >= 1; movesDue-- {
				l := &all[rand.IntN(len(all))]
				handover := feeds[l.store].Release(span(int(l.region), int(l.region)+1))
				l.store, l.term = (l.store+1+rand.Int32N(int32(len(feeds)-1)))%int32(len(feeds)), l.term+1
				adopt(l, handover)
				splitOrMerge(&all[rand.IntN(len(all))], f, report)
			}
			due := int(at.Sub(start) * time.Duration(len(feeds)) / storefeed.TickInterval)
			for ticked = max(ticked, due-len(feeds)); ticked < due; ticked++ {
				feeds[ticked%len(feeds)].Tick(now)
			}
		}
	}
	obey(work, &factor, &written, &longest)
}

// obey takes the parent's orders, and answers each with the writes made and the longest step since the last.
func obey(work func(), factor *atomic.Uint64, written, longest *atomic.Int64) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == "tick" {
			go work()
		} else if f, err := strconv.ParseFloat(lines.Text(), 64); err == nil {
			factor.Store(math.Float64bits(f))
		}
		fmt.Println(written.Load(), longest.Swap(0))
	}
}
