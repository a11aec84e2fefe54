package feedsim

import (
	"context"
	"hash/crc32"
	"slices"

	"quarry.example/quarry/internal/changefeed/feedwire"
	"quarry.example/quarry/internal/changefeed/storestep"
	"quarry.example/quarry/internal/changefeed/storewire"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/feed/frontier"
	"quarry.example/quarry/storefeed"
)

// feed is a model feed server: a real frontier, its paths to the stores, and the checks on what it says.
type feed struct {
	world    *world
	frontier *frontier.Frontier
	// streams and links are by node. A link is nil while there is none.
	streams []*frontier.Stream
	links   []*link
	watches []watch
	listing listing
	keys    []capturedKey
	// repeats and expired count the changes delivered again, and the keys skipped ahead.
	repeats, expired int
}

// capturedKey is what a feed has said of one key since it was started.
type capturedKey struct {
	captured bool
	// base is where it started or skipped to, delivered its newest delivered timestamp, and resolved the
	// highest that any watch has shown for it.
	base, delivered, resolved region.Timestamp
}

type watch struct {
	span
	*frontier.Watch
}

// link is one path to a store, with whatever is on its way.
type link struct {
	feed     *feed
	node     *node
	store    *storefeed.Store
	stream   *frontier.Stream
	follower storestep.Follower
	// filter is the version of the ranges by which a relay leaves events out, or 0.
	filter uint64
	wanted []region.Range
	// batches have one event each, at most.
	batches []storewire.Batch
	asked   []*frontier.Scan
	answers []answered
	ended   bool
}

type answered struct {
	scan   *frontier.Scan
	answer *storewire.Answer
}

// addFeed returns a feed that captures nothing.
func (w *world) addFeed() *feed {
	return w.addFeedWith(func(f *feed) frontier.Output { return frontier.Output{Changes: f.deliverAll, Expired: f.expire} })
}

func (w *world) addFeedWith(output func(*feed) frontier.Output) *feed {
	f := &feed{world: w, links: make([]*link, len(w.nodes)), keys: make([]capturedKey, len(allKeys))}
	if f.frontier = frontier.New(output(f)); lacksRoom(w.t) {
		f.frontier.LimitBacklog(0)
	}
	for _, n := range w.nodes {
		f.streams = append(f.streams, f.frontier.Follow(n.id, func(frontier.Lane) {}))
	}
	w.feeds = append(w.feeds, f)
	return f
}

func (f *feed) start(keys region.Range, after region.Timestamp) *feed {
	f.frontier.StartListed(keys, after)
	for _, key := range keysIn(keys) {
		if !f.keys[key].captured {
			f.keys[key] = capturedKey{true, after, after, after}
		}
	}
	return f
}

func (f *feed) stop(keys span) {
	f.frontier.Stop(keys.keys())
	clear(f.keys[keys.lo:keys.hi])
	for i, w := range slices.Backward(f.watches) {
		if w.lo < keys.hi && keys.lo < w.hi {
			f.unwatch(i)
		}
	}
}

func (f *feed) watch(keys span) watch {
	f.watches = append(f.watches, watch{keys, f.frontier.Watch(keys.keys())})
	return f.watches[len(f.watches)-1]
}

func (f *feed) unwatch(i int) {
	f.frontier.Unwatch(f.watches[i].Watch)
	f.watches = slices.Delete(f.watches, i, i+1)
}

func (f *feed) deliverAll(encoded []byte) {
	changes, err := feedwire.ReadChanges(nil, encoded)
	f.world.must(err)
	for _, change := range changes {
		f.deliver(change)
	}
}

// deliver checks that a change is true and wanted, is in its key's order, and is not already resolved.
func (f *feed) deliver(change region.Change) {
	t, key := f.world.t, slices.Index(allKeys, string(change.Key))
	truth, k := f.world.committed[key], &f.keys[key]
	at := slices.IndexFunc(truth, func(c region.Change) bool { return sameChange(&c, &change) })
	switch {
	case at < 0:
		t.Fatalf("key %q at %d was delivered, but never committed like that", change.Key, change.Timestamp)
	case !k.captured:
		t.Fatalf("key %q at %d was delivered, but is not captured", change.Key, change.Timestamp)
	case change.Timestamp <= k.resolved:
		t.Fatalf("key %q at %d was delivered after resolved timestamp %d", change.Key, change.Timestamp, k.resolved)
	case at > 0 && truth[at-1].Timestamp > k.delivered:
		t.Fatalf("key %q at %d was delivered before its change at %d", change.Key, change.Timestamp, truth[at-1].Timestamp)
	case change.Timestamp <= k.delivered:
		f.repeats++
	default:
		k.delivered = change.Timestamp
	}
}

// expire checks that only keys that were behind the retention point skip ahead.
func (f *feed) expire(keys region.Range, through region.Timestamp) {
	for _, key := range keysIn(keys) {
		k := &f.keys[key]
		if !k.captured || k.resolved >= f.world.discarded {
			f.world.t.Fatalf("key %q expired, though it was resolved to %d and history is kept after %d", allKeys[key], k.resolved, f.world.discarded)
		}
		k.base, k.delivered, k.resolved = max(k.base, through), max(k.delivered, through), max(k.resolved, through)
		f.expired++
	}
}

// advance checks that no watch has passed a change that is undelivered, or may yet be committed.
func (f *feed) advance() {
	lowest := f.frontier.Advance()
	for key := range f.keys {
		if !f.keys[key].captured {
			continue
		}
		f.claim(key, lowest)
	}
	for _, w := range f.watches {
		for key := w.lo; key < w.hi; key++ {
			f.claim(key, w.Resolved())
		}
	}
}

// claim checks and records that a key is resolved to a timestamp.
func (f *feed) claim(key int, resolved region.Timestamp) {
	if k := &f.keys[key]; resolved > k.resolved {
		if owed := f.firstOwed(key); resolved >= owed || !k.captured {
			f.world.t.Fatalf("key %q is resolved to %d, past its change at %d, or without being captured", allKeys[key], resolved, owed)
		}
		k.resolved = resolved
	}
}

// progress returns the feed's marks, and checks that they cover just the captured keys.
func (f *feed) progress(cutoff region.Timestamp, limit int) []frontier.Mark {
	marks, marked := f.frontier.Progress(region.Range{}, 0, cutoff, limit), make([]bool, len(allKeys))
	for _, mark := range marks {
		for _, key := range keysIn(mark.Keys) {
			f.claim(key, mark.Resolved)
			marked[key] = true
		}
	}
	if !slices.EqualFunc(f.keys, marked, func(k capturedKey, marked bool) bool { return k.captured == marked }) {
		f.world.t.Fatalf("marks %v do not cover the captured keys %v", marks, f.keys)
	}
	return marks
}

// firstOwed returns the earliest timestamp at which key has, or may get, an undelivered change.
func (f *feed) firstOwed(key int) region.Timestamp {
	owed := f.world.clock + 1
	for _, change := range f.world.committed[key] {
		if change.Timestamp > f.keys[key].delivered {
			owed = min(owed, change.Timestamp)
		}
	}
	for _, wr := range f.world.writes {
		if wr.key == key && wr.saved == nil && wr.commit > f.keys[key].base {
			owed = min(owed, wr.commit)
		}
	}
	return owed
}

// undelivered counts the committed changes that the feed owes.
func (f *feed) undelivered() (count int) {
	for key, k := range f.keys {
		for _, change := range f.world.committed[key] {
			if k.captured && change.Timestamp > k.delivered {
				count++
			}
		}
	}
	return count
}

// connect opens a path that resumes where the feed stands.
func (f *feed) connect(n *node) *link { return f.connectFrom(n, f.streams[n.id-1].Cursor()) }

func (f *feed) connectFrom(n *node, from storewire.Cursor) *link {
	l := &link{feed: f, node: n, store: n.store, stream: f.streams[n.id-1], follower: storestep.Follow(n.store, from)}
	f.links[n.id-1] = l
	return l
}

// drop breaks the path, and loses what is on its way.
func (l *link) drop() {
	l.stream.Disconnect()
	l.follower.Close()
	l.feed.links[l.node.id-1] = nil
}

// refilter has a relay hear which keys the feed captures.
func (l *link) refilter() {
	l.filter, l.wanted = l.feed.frontier.Captured()
}

func (l *link) wants(key []byte) bool {
	return l.filter == 0 || slices.ContainsFunc(l.wanted, func(keys region.Range) bool { return keys.Contains(key) })
}

// flush puts the store's events on their way.
func (l *link) flush() {
	w := l.feed.world
	for !l.node.paused {
		batch, err := l.follower.Next()
		if l.ended = err != nil; l.ended {
			return
		}
		batch.Filter = l.filter
		var cutter storewire.Cutter
		cutter.Reset(batch.Events)
		pieces, _, err := cutter.Cut(nil, l.wants)
		events := slices.Concat(pieces...)
		w.must(err)
		w.said = crc32.Update(w.said, crc32.IEEETable, events)
		rest := batch
		for rest.Events = nil; len(events) > 0; {
			var event storewire.Event
			one, size := rest, event.Read(events)
			one.To, one.Events, events = batch.Position(&event), events[:size], events[size:]
			l.batches, rest.From = append(l.batches, one), one.To
		}
		if len(l.batches) == 0 || rest.From < rest.To || l.batches[len(l.batches)-1].To != rest.To {
			l.batches = append(l.batches, rest)
		}
		if len(batch.Events) == 0 {
			return
		}
	}
}

// receive has the frontier apply up to limit events.
func (l *link) receive(limit int) {
	for ; limit > 0 && len(l.batches) > 0; limit-- {
		batch := l.batches[0]
		if l.batches = l.batches[1:]; l.stream.Apply(&batch) != nil {
			if batch.Filter == 0 || batch.Filter == l.feed.frontier.Version() {
				l.feed.world.t.Fatalf("a sound batch was refused: %v", batch)
			}
			l.ended, l.batches = true, nil
			l.follower.Next = func() (storewire.Batch, error) { return batch, wire.ErrMalformed }
		}
	}
}

// ask puts the next scan on its way. It reports whether there was one.
func (l *link) ask() bool {
	for lane := range frontier.Lanes {
		if l.askIn(lane) {
			return true
		}
	}
	return false
}

func (l *link) askIn(lane frontier.Lane) bool {
	if lane == frontier.Backlog {
		if scan := l.stream.NextSum(); scan != nil {
			l.asked = append(l.asked, scan)
			return true
		}
	}
	for range 2 { // the first call may only find that some keys are not needed
		if scan := l.stream.NextScan(lane); scan != nil {
			l.asked = append(l.asked, scan)
			return true
		}
	}
	return false
}

// serve has the store answer a scan, if one has arrived. Other steps may be taken meanwhile.
func (l *link) serve() {
	if len(l.asked) == 0 || l.node.paused {
		return
	}
	w, scan := l.feed.world, l.asked[0]
	l.asked = l.asked[1:]
	var request storewire.Scan
	encoded := storewire.AppendScan(nil, &scan.Scan)
	w.said = crc32.Update(w.said, crc32.IEEETable, encoded)
	w.must(request.Decode(encoded))
	request.MaxBytes = min(request.MaxBytes, w.pieceBytes)
	old := scan.IsSum() && w.noSums()
	if old {
		request.Through = 0
	}
	if scan.IsSum() {
		w.sums++
	} else {
		w.scans++
		for _, asked := range request.Ranges {
			w.named = append(w.named, asked.Keys)
		}
	}
	answer, err := storestep.Scan(context.Background(), l.store, &request, w.overdue)
	if err == nil && old {
		answer.Abilities = storewire.CanPromise
	}
	if err == nil {
		w.must(answer.Decode(storewire.AppendAnswer(nil, answer), &request))
	}
	if err == nil && len(answer.Parts) > 1 && !answer.Summed && w.overdue() {
		// A store does this by its clock.
		if last := &answer.Parts[len(answer.Parts)-1]; request.Ranges[last.Asked].Purpose == storewire.Attach {
			last.Outcome, last.Changes, last.Holds = storewire.Slow, nil, nil
		}
	}
	for i := 0; err == nil && i < len(answer.Parts); i++ {
		for key := range allKeys {
			if part := &answer.Parts[i]; scan.Doubts(part) && (span{key, key + 1}).keys().Overlaps(part.Keys) {
				scan.Mapped(part, w.mapped(key))
			}
		}
	}
	l.answers = append(l.answers, answered{scan, answer})
}

// hear gives the frontier an answer, if one has arrived.
func (l *link) hear(i int) {
	if i >= len(l.answers) {
		return
	}
	got := l.answers[i]
	l.answers = slices.Delete(l.answers, i, i+1)
	l.stream.Answer(got.scan, got.answer)
}

// applyAnswers has the frontier apply all those that it can.
func (l *link) applyAnswers() (some bool) {
	for lane := range frontier.Lanes {
		for ; l.stream.ApplyAnswer(lane); l.feed.advance() {
			some = true
		}
	}
	return some
}

// roundTrip brings the feed up to date with the store's stream, and makes the scans that it then
// needs. It checks the watches after every event, and reports whether there was anything to do.
func (f *feed) roundTrip(n *node) (busy bool) {
	f.list()
	l := f.links[n.id-1]
	if l == nil {
		l = f.connect(n)
	}
	if l.filter != 0 {
		l.refilter()
	}
	drain := func() {
		before := l.stream.Cursor()
		for l.flush(); len(l.batches) > 0; f.advance() {
			l.receive(1)
		}
		busy = busy || before != l.stream.Cursor()
	}
	for drain(); l.ask(); {
		busy = true
	}
	for len(l.asked) > 0 && !n.paused {
		l.serve()
	}
	for drain(); len(l.answers) > 0; f.advance() {
		l.hear(0)
		busy = true
	}
	busy = l.applyAnswers() || busy
	if l.ended {
		l.drop()
	}
	return busy || l.ended
}

// sync lets a feed and the nodes, or else all nodes, talk until they have nothing more to say.
func (f *feed) sync(nodes ...*node) {
	if len(nodes) == 0 {
		nodes = f.world.nodes
	}
	for talking, rounds := true, 0; talking; rounds++ {
		talking = false
		for _, n := range nodes {
			talking = f.roundTrip(n) || talking
		}
		if rounds > 10_000 {
			f.world.t.Fatal("the feed and the stores never stop talking")
		}
	}
	f.advance()
}
