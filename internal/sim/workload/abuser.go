package workload

import (
	"cmp"
	"slices"

	"quarry.example/quarry/region"
)

// The kinds of abuser, besides Scan, Lookup, Size and Split.
const (
	// FilteredScan has a filter that nothing meets.
	FilteredScan = "filtered_scan"
	Cut          = "cut"
	Watch        = "watch"
	// UnreadWatch and UnreadLookup never read their answers.
	UnreadWatch  = "unread_watch"
	UnreadLookup = "unread_lookup"
	// OversizedLookup has 4 million queries by default, and is always refused.
	OversizedLookup = "oversized_lookup"
	// Flood sends full reports of its regions without waiting.
	Flood = "flood"
	// Evict replaces its regions with one, and puts them back. Split puts them back as one split.
	Evict = "evict"
	// Outdated sends reports of the whole keyspace that only the last region is newer than.
	Outdated = "outdated"
)

// The ways to reach a replica. The first two also reach a feed server.
const (
	ProtocolGRPC    = "grpc"
	ProtocolFramed  = "framed"
	ProtocolGateway = "gateway"
)

// Abuser is a number of like clients that ask more of the leader than their share. Each has its own connection, repeats
// its work back to back, and retries a refusal at once. Their waits count towards no limit. Those that are sick stores
// serve no feeds, and have keys past "n", where the workload's map then ends.
type Abuser struct {
	Kind string  `json:"kind"`
	From Seconds `json:"from_s"`
	// To is 0 for the end of the run.
	To Seconds `json:"to_s"`
	// Clients is 1 by default, and Protocol is ProtocolGRPC. Only that carries cuts, watches and unread lookups.
	Clients  int    `json:"clients"`
	Protocol string `json:"protocol"`
	// Streams is how many calls each client keeps open: by default 1, or 64 for Flood and 1,000 for UnreadLookup. Batch is how
	// much each call asks for: by default the most allowed, or a million regions for Evict and 1,000 reports for Outdated.
	// Read them through Calls and Items.
	Streams int `json:"streams"`
	Batch   int `json:"batch"`
	// KeyBytes pads the keys of a sick store's regions.
	KeyBytes int `json:"key_bytes"`
	// Pause follows each answer.
	Pause Seconds `json:"pause_s"`
}

// abuserKinds has each kind's default and largest batch, its default streams, and whether frames carry it.
var abuserKinds = map[string]struct {
	batch, maxBatch, streams int
	framed                   bool
}{
	Scan:            {region.MaxBatch, region.MaxBatch, 1, true},
	FilteredScan:    {region.MaxBatch, region.MaxBatch, 1, true},
	Cut:             {region.MaxParts, region.MaxParts, 1, false},
	Lookup:          {region.MaxBatch, region.MaxBatch, 1, true},
	Size:            {0, 0, 1, true},
	Watch:           {0, 0, 1, false},
	UnreadWatch:     {0, 0, 1, false},
	UnreadLookup:    {region.MaxBatch, region.MaxBatch, 1000, false},
	OversizedLookup: {4_000_000, 1 << 24, 1, true},
	Flood:           {region.MaxBatch, region.MaxBatch, 64, true},
	Evict:           {1_000_000, maxRegions, 1, true},
	Split:           {region.MaxPieces, region.MaxPieces, 1, true},
	Outdated:        {1000, region.MaxBatch, 1, true},
}

// Calls returns how many calls, streams or messages each client keeps open.
func (a *Abuser) Calls() int { return cmp.Or(a.Streams, abuserKinds[a.Kind].streams) }

// Items returns the keys, regions, parts or reports of one call.
func (a *Abuser) Items() int { return cmp.Or(a.Batch, abuserKinds[a.Kind].batch) }

// When returns the entry's place in the run.
func (a *Abuser) When() *Where { return &Where{From: a.From, To: a.To} }

// IsStore reports whether the entry's clients are sick stores, and not readers.
func (a *Abuser) IsStore() bool { return a.Kind == Flood || a.Kind == Outdated || a.reshapes() }

func (a *Abuser) reshapes() bool { return a.Kind == Evict || a.Kind == Split }

// IsOwedAnswers reports whether the entry's requests are valid and its answers are read.
func (a *Abuser) IsOwedAnswers() bool {
	return a.Kind != UnreadWatch && a.Kind != UnreadLookup && a.Kind != OversizedLookup
}

// HasSickStores reports whether some keys are set aside for abusers.
func (w *Workload) HasSickStores() bool {
	return slices.ContainsFunc(w.Abusers, func(a Abuser) bool { return a.IsStore() })
}

// MultiplyAbusers multiplies the clients of every entry. With 0 it removes the entries.
func (w *Workload) MultiplyAbusers(factor int) {
	for i := range w.Abusers {
		w.Abusers[i].Clients *= factor
	}
	if factor == 0 {
		w.Abusers = nil
	}
}

func (a *Abuser) validate(p problems, w *Workload) {
	p.oneOf("kind", a.Kind, Scan, FilteredScan, Cut, Lookup, Size, Watch, UnreadWatch, UnreadLookup, OversizedLookup, Flood, Evict, Split, Outdated)
	kind, known := abuserKinds[a.Kind]
	if !known {
		return
	}
	a.When().validateTimes(p)
	between(p, "clients", a.Clients, 1, maxCount)
	between(p, "streams", a.Streams, 0, maxCount)
	between(p, "pause_s", a.Pause, 0, maxSeconds)
	between(p, "key_bytes", a.KeyBytes, 0, region.MaxKeyBytes)
	p.oneOf("protocol", a.Protocol, ProtocolGRPC, ProtocolFramed, ProtocolGateway)
	p.refuse(a.Protocol != ProtocolGRPC && !kind.framed, "protocol", "only %s carries %s", ProtocolGRPC, a.Kind)
	p.refuse(a.Protocol == ProtocolGateway && w.Cluster.Gateways == 0, "protocol", "there is no gateway: set cluster.gateways")
	p.refuse(a.Batch != 0 && kind.batch == 0, "batch", "not for %s", a.Kind)
	p.refuse(a.KeyBytes != 0 && a.Kind != Flood && !a.reshapes(), "key_bytes", "only for %s, %s and %s", Flood, Evict, Split)
	p.refuse(a.Streams > 1 && a.reshapes(), "streams", "a store evicts its regions once at a time")
	if a.Kind == OversizedLookup {
		between(p, "batch", a.Items(), region.MaxBatch+1, kind.maxBatch)
	} else if kind.batch != 0 {
		between(p, "batch", a.Items(), 1, kind.maxBatch)
	}
	const reportOverhead = 64
	p.refuse((a.Kind == Flood || a.Kind == Split) && a.Items()*(2*a.KeyBytes+reportOverhead) > region.MaxMessageBytes, "key_bytes",
		"%d reports with such keys are past the limit of %d MiB for one message", a.Items(), region.MaxMessageBytes>>20)
}
