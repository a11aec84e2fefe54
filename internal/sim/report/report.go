// Package report turns a run's measurements into its verdict, and writes them for scripts and for
// people. It does no measuring of its own.
package report

import (
	"math"
	"time"

	"quarry.example/quarry/server/internal/sim/measure"
)

// Report is the outcome of a run, which --report writes as JSON. Load is open loop, and percentiles are rounded up by
// under 1%. Work that is never answered, or a heartbeat that a store skips, waits for Endless.
type Report struct {
	Workload  string  `json:"workload"`
	Seed      uint64  `json:"seed"`
	DurationS float64 `json:"duration_s"`
	Passed    bool    `json:"passed"`
	Void      bool    `json:"void"`
	// VoidReasons says why the run proves nothing either way: the simulator's own p99 lateness was over 2 ms, or 1 s in a
	// surge, a process was lost, under 99% of a load was done, abusers were at work for under 90% of their time, or a check
	// could not be made.
	VoidReasons []string `json:"void_reasons"`
	Limits      []Limit  `json:"limits"`

	// Heartbeat is all reports, and Notice those of splits, merges and moves. Lookup counts keys.
	Heartbeat Latency  `json:"heartbeat"`
	Notice    Latency  `json:"notice"`
	Lookup    Latency  `json:"lookup"`
	Size      Latency  `json:"size"`
	Scan      Latency  `json:"scan"`
	Timestamp Latency  `json:"timestamp"`
	Feed      Feed     `json:"feed"`
	Surge     *Surge   `json:"surge,omitempty"`
	Load      []Load   `json:"load"`
	Abusers   []Abuser `json:"abusers"`

	// Checked is how many answers of each kind were checked, and Examples has the first few faults in words.
	Checked   map[measure.Counter]uint64   `json:"checked"`
	Examples  map[measure.Counter][]string `json:"examples"`
	Events    []Event                      `json:"events"`
	Processes []Process                    `json:"processes"`

	// Setup is the phases before the load. Path is those of a heartbeat, in order, and Workers compares the workers' p99s in ms.
	Setup   []Phase                   `json:"setup"`
	Path    []Leg                     `json:"path"`
	Workers map[measure.Metric]Spread `json:"workers"`
	// Hops divides the heartbeats' waits among the places where they were spent. It is empty over gRPC, and with servers of before v0.9.0.
	Hops []Hop `json:"hops"`
	// Stages are the leader's, by name.
	Stages map[string]Stage `json:"stages"`
	// StolenCoreS is how long the host withheld the cores of the replicas' machines during the load, added up.
	StolenCoreS float64 `json:"stolen_core_s"`

	Lateness Lateness `json:"lateness"`
	// ClockErrorMS is how well a fleet's clocks follow the coordinator's, and so the error of delivery times.
	ClockErrorMS float64 `json:"clock_error_ms"`
	// WallClockSpreadMS is how far the machines' dates differ, and so the error of resolved lag.
	WallClockSpreadMS float64 `json:"wall_clock_spread_ms"`
	SetupS            float64 `json:"setup_s"`
	Elections         uint64  `json:"elections"`
	// AckPauseMS is the longest time without an acknowledgement, outside quiesces.
	AckPauseMS float64  `json:"ack_pause_ms"`
	LostHosts  []string `json:"lost_hosts"`
	LateHosts  []string `json:"late_hosts"`
	Notes      []string `json:"notes"`
	Windows    []Window `json:"windows"`
	Series     []Step   `json:"series"`
}

// Limit is one check and its outcome.
type Limit struct {
	Name     string  `json:"name"`
	Limit    float64 `json:"limit"`
	Measured float64 `json:"measured"`
	Held     bool    `json:"held"`
	// Note says why a check failed although its figure is within the limit.
	Note string `json:"note,omitempty"`
}

// Latency describes one kind of work. The percentiles leave out grace periods.
type Latency struct {
	OfferedPerS      float64 `json:"offered_per_s"`
	AnsweredPerS     float64 `json:"answered_per_s"`
	P50MS            float64 `json:"p50_ms"`
	P99MS            float64 `json:"p99_ms"`
	WorstWindowP99MS float64 `json:"worst_window_p99_ms"`
	P999MS           float64 `json:"p999_ms"`
	MaxMS            float64 `json:"max_ms"`
}

// Load is how much of a load entry's work was done, a second of the time that it ran.
type Load struct {
	Kind        string  `json:"kind"`
	OfferedPerS float64 `json:"offered_per_s"`
	DonePerS    float64 `json:"done_per_s"`
	// Series is given for reads.
	Series []LoadStep `json:"series,omitempty"`
}

// LoadStep is a Step of one load entry. Answered counts a lookup's keys.
type LoadStep struct {
	FromS    float64 `json:"from_s"`
	Answered uint64  `json:"answered"`
	P99MS    float64 `json:"p99_ms"`
}

// Event is an event of the workload that took place.
type Event struct {
	// Index is its place in the workload.
	Index  int     `json:"-"`
	Do     string  `json:"do"`
	Target string  `json:"target"`
	AtS    float64 `json:"at_s"`
	// Hit names what the target turned out to be.
	Hit string `json:"hit"`
	// AckPauseMS is the longest time without an acknowledgement from this event to the next.
	AckPauseMS float64 `json:"ack_pause_ms"`
	// LastTakeoverS is how long after it a store that it stopped last lost a region.
	LastTakeoverS float64 `json:"last_takeover_s,omitzero"`
	// TakeoversLateS is the longest that the simulator took with one of those, from when it was due.
	TakeoversLateS float64 `json:"takeovers_late_s,omitzero"`
	// ReplicaReturnS is how long the replicas that it killed took to serve again, once restarted.
	ReplicaReturnS float64 `json:"replica_return_s,omitzero"`
}

// Process is what one process used. CPUCores is its mean over the load.
type Process struct {
	Role         string  `json:"role"`
	Name         string  `json:"name"`
	CPUCores     float64 `json:"cpu_cores"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
	// SystemCores is the kernel's part of CPUCores, which is mostly sockets. QueuedCores is how many threads were ready and had no core.
	SystemCores float64 `json:"system_cores"`
	QueuedCores float64 `json:"queued_cores"`
	// Machine is given for the coordinator, and in a fleet for every process.
	Machine *Machine `json:"machine,omitempty"`
	// Waits are those that a worker measured.
	Waits map[measure.Metric]Wait `json:"waits,omitempty"`
}

// Lateness is how late the simulator itself began its work.
type Lateness struct {
	StoresP99MS  float64 `json:"stores_p99_ms"`
	RoutersP99MS float64 `json:"routers_p99_ms"`
}

// Window is the figures of one of the windows in which the limits must hold.
type Window struct {
	FromS            float64 `json:"from_s"`
	HeartbeatP99MS   float64 `json:"heartbeat_p99_ms"`
	LookupP99MS      float64 `json:"lookup_p99_ms"`
	SizeP99MS        float64 `json:"size_p99_ms"`
	DeliveryP99MS    float64 `json:"delivery_p99_ms"`
	ResolvedLagP99MS float64 `json:"resolved_lag_p99_ms"`
	SlowestSyncMS    float64 `json:"slowest_sync_ms"`
}

// Step is the figures of about a second, grace periods included. They are of the work that fell due in
// it, except for ReportsSaved and KeysAnswered.
type Step struct {
	FromS            float64 `json:"from_s"`
	Reports          uint64  `json:"reports"`
	ReportsSaved     uint64  `json:"reports_saved"`
	HeartbeatP99MS   float64 `json:"heartbeat_p99_ms"`
	HeartbeatMaxMS   float64 `json:"heartbeat_max_ms"`
	KeysAnswered     uint64  `json:"keys_answered"`
	LookupP99MS      float64 `json:"lookup_p99_ms"`
	SizeP99MS        float64 `json:"size_p99_ms"`
	DeliveryP99MS    float64 `json:"delivery_p99_ms"`
	ResolvedLagP99MS float64 `json:"resolved_lag_p99_ms"`
	LatenessP99MS    float64 `json:"lateness_p99_ms"`
	// StoresLatenessP99MS is the part of that which heartbeats bear. The routers' is in lookups and sizes.
	StoresLatenessP99MS float64 `json:"stores_lateness_p99_ms"`
	SlowestSyncMS       float64 `json:"slowest_sync_ms"`
	// Stages are the leader's, by name. They and StolenCoreS are the worst of the clock's seconds that the step touches.
	Stages      map[string]Stage `json:"stages"`
	StolenCoreS float64          `json:"stolen_core_s"`
}

// Endless stands for an infinite wait, which JSON has no number for.
const Endless = 1e9

// Millis converts a wait, to the microsecond.
func Millis(d time.Duration) float64 {
	if d == measure.Never {
		return Endless
	}
	return math.Ceil(float64(d)/1e3) / 1e3
}

// Seconds is Millis in seconds.
func Seconds(d time.Duration) float64 {
	if d == measure.Never {
		return Endless
	}
	return math.Ceil(float64(d)/1e6) / 1e3
}

func rate(count uint64, over time.Duration) float64 {
	if over <= 0 {
		return 0
	}
	return math.Round(float64(count)/over.Seconds()*100) / 100
}
