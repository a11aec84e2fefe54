package merge

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/keymap"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// Directory is what the feeds of one process know of the servers. It is safe for concurrent use, and the zero value knows none.
type Directory struct {
	mu sync.RWMutex
	// settled is the last table that every holder had caught up with. Its servers keep their keys until another is.
	settled *quarryv1.FeedShards
	// self is the server that the feeds run in, if any. own takes the place of what is listed for it.
	self        string
	listed, own []offer
	avoidUntil  map[string]time.Time
}

// offer is keys that a server should be able to give.
type offer struct {
	server string
	reach  region.Range
	// generation is that of the table which says so.
	generation uint64
	// ready says that it has caught up with the keys, and indirect that it would get them from other servers.
	leased, ready, indirect bool
}

func isDirect(o *offer) bool { return !o.indirect }

// place is some keys and the offer to take for them, whose server is "" if there is none.
type place struct {
	offer
	keys region.Range
	// gathers says that the server was chosen in place of several, and not for want of any.
	avoided, gathers bool
}

func allSound(places []place) bool {
	return !slices.ContainsFunc(places, func(p place) bool { return !p.ready || p.avoided })
}

func allReady(places []place) bool {
	return !slices.ContainsFunc(places, func(p place) bool { return !p.ready })
}

// Capturers returns the servers that capture a table's shard: its holder, and as standby the holder of the shard before.
func Capturers(table *quarryv1.FeedShards, shard int) []string {
	all := table.GetShards()
	return slices.Compact([]string{all[shard].GetServer(), all[(shard+len(all)-1)%len(all)].GetServer()})
}

// Settled reports whether a list has shards, and every holder has caught up with them.
func Settled(list *quarryv1.ListFeedServersResponse) bool {
	shards := list.GetShards().GetShards()
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(held *quarryv1.FeedShard) bool {
		return !slices.ContainsFunc(list.GetServers(), func(s *quarryv1.FeedServer) bool {
			return s.GetAddress() == held.GetServer() && s.GetCaughtUp()
		})
	})
}

// Update takes in what the replicas have listed.
func (d *Directory) Update(list *quarryv1.ListFeedServersResponse) {
	// After a long outage of the replicas, every registration has lapsed for a moment.
	if len(list.GetServers()) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	latest := list.GetShards()
	if Settled(list) {
		d.settled = latest
	}
	d.listed = nil
	for _, s := range list.GetServers() {
		o := offer{server: s.GetAddress(), leased: s.GetLeased()}
		// Until there are shards, a server captures whatever it is asked for.
		d.listed = append(d.listed, offer{server: o.server, leased: o.leased, ready: s.GetCaughtUp(), indirect: len(latest.GetShards()) > 0})
		d.list(o, latest, s.GetCaughtUp())
		if d.settled.GetGeneration() != latest.GetGeneration() {
			d.list(o, d.settled, o.leased)
		}
	}
}

// list adds what a table has a server capture, with neighbouring shards as one offer.
func (d *Directory) list(o offer, table *quarryv1.FeedShards, ready bool) {
	o.generation, o.ready = table.GetGeneration(), ready
	follows := false
	for i, shard := range table.GetShards() {
		captures := slices.Contains(Capturers(table, i), o.server)
		if o.reach = wire.RangeFromProto(shard.GetRange()); captures && follows {
			d.listed[len(d.listed)-1].reach.End = o.reach.End
		} else if captures {
			d.listed = append(d.listed, o)
		}
		follows = captures
	}
}

// SetOwn is for a feed server. It says which keys it has caught up with, and which it captures in all.
func (d *Directory) SetOwn(self string, ready, all []region.Range) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.self, d.own = self, nil
	for i, keys := range slices.Concat(ready, all) {
		d.own = append(d.own, offer{server: self, reach: keys, leased: true, ready: i < len(ready)})
	}
}

func (d *Directory) avoid(server string, until, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.avoidUntil == nil {
		d.avoidUntil = map[string]time.Time{}
	}
	maps.DeleteFunc(d.avoidUntil, func(_ string, until time.Time) bool { return now.After(until) })
	if until.After(d.avoidUntil[server]) {
		d.avoidUntil[server] = until
	}
}

// cover cuts keys into as few places as it can. Each costs a connection and its packets, and a server has two
// neighbouring shards, so every other server is enough for all the keys. The seed says which half.
func (d *Directory) cover(keys region.Range, seed uint64, now time.Time, allowed func(*offer) bool) (places []place) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	var choices []place
	for i, offers := range [][]offer{d.own, d.listed} {
		for j := range offers {
			if o := &offers[j]; (i == 0 || o.server != d.self) && o.reach.Overlaps(keys) && allowed(o) {
				choices = append(choices, place{offer: *o, keys: keymap.Clip(o.reach, keys), avoided: now.Before(d.avoidUntil[o.server])})
			}
		}
	}
	used := func(c *place) bool {
		return slices.ContainsFunc(places, func(p place) bool { return p.server == c.server })
	}
	better := func(a, b *place) bool {
		further := compareEnds(a.keys.End, b.keys.End)
		if len(places) == 0 && !bytes.Equal(a.keys.End, keys.End) && !bytes.Equal(b.keys.End, keys.End) {
			further = 0
		}
		return cmp.Or(
			prefer(!a.indirect, !b.indirect), prefer(!a.avoided, !b.avoided), prefer(a.leased, b.leased), prefer(a.ready, b.ready),
			prefer(a.server == d.self, b.server == d.self), further, prefer(used(a), used(b)), cmp.Compare(luck(seed, a.server), luck(seed, b.server)),
		) > 0
	}
	for rest := keys; ; {
		best := place{keys: rest}
		for i := range choices {
			switch c := &choices[i]; {
			case c.keys.Contains(rest.Start) && (best.server == "" || better(c, &best)):
				best = *c
			case best.server == "" && best.keys.Contains(c.keys.Start):
				best.keys.End = c.keys.Start
			}
		}
		best.keys.Start = rest.Start
		if places, rest.Start = append(places, best), best.keys.End; bytes.Equal(rest.Start, keys.End) {
			return places
		}
	}
}

func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func compareEnds(a, b []byte) int {
	return cmp.Or(prefer(len(a) == 0, len(b) == 0), bytes.Compare(a, b))
}

func luck(seed uint64, server string) uint64 {
	return rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(server)))).Uint64()
}
