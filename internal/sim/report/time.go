package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"quarry.example/quarry/server/internal/sim/measure"
)

// The legs of a heartbeat's path that are none of the leader's stages.
const (
	// InLeader is from a report's arrival at the leader to its answer.
	InLeader     measure.Metric = "in_leader"
	FollowersLog measure.Metric = "followers_log"
)

// Wait is the typical one of some waits, and the least of their slowest 1%.
type Wait struct {
	Count uint64  `json:"count"`
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
}

func waitOf(h *measure.Histogram) Wait {
	return Wait{h.Count(), Millis(h.Quantile(0.5)), Millis(h.Quantile(0.99))}
}

// WaitsOf describes the histograms that are not empty.
func WaitsOf(totals measure.Totals) map[measure.Metric]Wait {
	waits := map[measure.Metric]Wait{}
	for metric, h := range totals {
		if h.Count() > 0 {
			waits[metric] = waitOf(h)
		}
	}
	return waits
}

// Leg is part of a heartbeat's path. Legs overlap, and do not add up. The replicas' include grace periods.
type Leg struct {
	Name measure.Metric `json:"name"`
	// Of says what is counted.
	Of string `json:"of"`
	Wait
}

func (r *Run) path() (legs []Leg) {
	all := measure.Totals{"network": &r.Network, measure.StoreLateness: &r.whole(measure.StoreLateness).Judged, measure.Heartbeat: &r.whole(measure.Heartbeat).Judged}
	maps.Copy(all, r.Pieces)
	for _, leg := range []Leg{
		{Name: measure.StoreLateness, Of: "reports, from due to sent"},
		{Name: "network", Of: "TCP handshakes with the leader"},
		{Name: "read", Of: "sweeps of the sockets"},
		{Name: "propose", Of: "entries, from their first report"},
		{Name: "log", Of: "writes and syncs"},
		{Name: FollowersLog, Of: "writes and syncs"},
		{Name: "commit", Of: "entries, until a majority has them"},
		{Name: "apply", Of: "runs of entries"},
		{Name: "answer", Of: "entries"},
		{Name: InLeader, Of: "reports, from read to applied"},
		{Name: measure.Heartbeat, Of: "reports, from due to answered"},
	} {
		leg.Wait = waitOf(all.Of(leg.Name))
		legs = append(legs, leg)
	}
	return legs
}

// Spread compares a figure of several processes: that of the median one, the 90th in 100, and the worst.
type Spread struct {
	Of     int     `json:"of"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Worst  float64 `json:"worst"`
	Who    string  `json:"who"`
}

func spreadOf(figures map[string]float64) Spread {
	if len(figures) == 0 {
		return Spread{}
	}
	names := slices.SortedFunc(maps.Keys(figures), func(a, b string) int { return cmp.Or(cmp.Compare(figures[a], figures[b]), cmp.Compare(a, b)) })
	at := func(percent int) string { return names[(len(names)*percent+99)/100-1] }
	return Spread{len(names), figures[at(50)], figures[at(90)], figures[at(100)], at(100)}
}

func compareWorkers(processes []Process) map[measure.Metric]Spread {
	figures, spreads := map[measure.Metric]map[string]float64{}, map[measure.Metric]Spread{}
	for _, p := range processes {
		for metric, wait := range p.Waits {
			if figures[metric] == nil {
				figures[metric] = map[string]float64{}
			}
			figures[metric][p.Name] = wait.P99MS
		}
	}
	for metric := range figures {
		spreads[metric] = spreadOf(figures[metric])
	}
	return spreads
}

// Phase is one of setting up.
type Phase struct {
	Name string `json:"name"`
	// FinishedS is how long its store hosts or feed servers took.
	FinishedS Spread    `json:"finished_s"`
	Processes []Process `json:"processes"`
}

// NewPhase describes a phase by how long each of its members took.
func NewPhase(name string, took map[string]time.Duration, processes []Process) Phase {
	figures := map[string]float64{}
	for member, length := range took {
		figures[member] = Seconds(length)
	}
	return Phase{name, spreadOf(figures), processes}
}

// Machine is how a machine's cores were spent. They add up to its number of cores.
type Machine struct {
	UserCores   float64 `json:"user_cores"`
	SystemCores float64 `json:"system_cores"`
	// InterruptCores is mostly the receiving of packets, and DiskWaitCores were idle while a thread of theirs waited for a disk.
	InterruptCores float64 `json:"interrupt_cores"`
	DiskWaitCores  float64 `json:"disk_wait_cores"`
	StolenCores    float64 `json:"stolen_cores"`
	IdleCores      float64 `json:"idle_cores"`
	// DiskBusy is the share of the time in which its most used disk had work, and SegmentsPerS how many TCP received.
	DiskBusy     float64 `json:"disk_busy"`
	SegmentsPerS float64 `json:"segments_per_s"`
}

func (r *Report) writeTime(w io.Writer) {
	fmt.Fprintln(w, "\nA HEARTBEAT'S PATH\tP50 MS\tP99 MS\tOF")
	for _, leg := range r.Path {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s %s\n", leg.Name, Figure(leg.P50MS), Figure(leg.P99MS), Figure(float64(leg.Count)), leg.Of)
	}
	r.writeHops(w)
	fmt.Fprintln(w, "\nAMONG PROCESSES\tOF\tMEDIAN\t90TH\tWORST\tWHICH")
	spread := func(name string, s Spread) {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\n", name, s.Of, Figure(s.Median), Figure(s.P90), Figure(s.Worst), s.Who)
	}
	for _, phase := range r.Setup {
		spread(phase.Name+", s", phase.FinishedS)
	}
	for _, metric := range slices.Sorted(maps.Keys(r.Workers)) {
		spread(string(metric)+" p99, ms", r.Workers[metric])
	}
	stolen := map[string]float64{}
	for _, p := range r.Processes {
		if cores := p.Machine.cores(); cores > 0 {
			stolen[p.Name] = 100 * p.Machine.StolenCores / cores
		}
	}
	spread("stolen from a machine, %", spreadOf(stolen))
	groups := groupProcesses(r.Processes)
	fmt.Fprintln(w, "\nPROCESSES\tCORES\tIN THE KERNEL\tWAITING FOR A CORE\tPEAK MEMORY")
	for _, g := range groups {
		var sum Process
		for _, p := range g.members {
			sum.CPUCores, sum.SystemCores, sum.QueuedCores = sum.CPUCores+p.CPUCores, sum.SystemCores+p.SystemCores, sum.QueuedCores+p.QueuedCores
			sum.PeakRSSBytes += p.PeakRSSBytes
		}
		fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%s\n", g.name(), sum.CPUCores, sum.SystemCores, sum.QueuedCores, humanize.IBytes(sum.PeakRSSBytes))
	}
	fmt.Fprintln(w, "\nTHE BUSIEST MACHINE OF\tUSER\tSYSTEM\tINTERRUPTS\tDISK WAIT\tSTOLEN\tIDLE\tDISK BUSY\tSEGMENTS/S")
	for _, g := range groups {
		if m := slices.MinFunc(g.members, func(a, b Process) int { return cmp.Compare(a.Machine.idle(), b.Machine.idle()) }).Machine; m.cores() > 0 {
			fmt.Fprint(w, g.name())
			for _, cores := range []float64{m.UserCores, m.SystemCores, m.InterruptCores, m.DiskWaitCores, m.StolenCores, m.IdleCores} {
				fmt.Fprintf(w, "\t%.0f%%", 100*cores/m.cores())
			}
			fmt.Fprintf(w, "\t%.0f%%\t%s\n", 100*m.DiskBusy, Figure(m.SegmentsPerS))
		}
	}
}

func (m *Machine) cores() float64 {
	if m == nil {
		return 0
	}
	return m.UserCores + m.SystemCores + m.InterruptCores + m.DiskWaitCores + m.StolenCores + m.IdleCores
}

// idle is 1 for a machine of which nothing is known.
func (m *Machine) idle() float64 {
	if m.cores() == 0 {
		return 1
	}
	return m.IdleCores / m.cores()
}

// group is a replica, the coordinator, or all processes of another role.
type group struct{ members []Process }

func (g group) name() string {
	if len(g.members) == 1 {
		return g.members[0].Name
	}
	return fmt.Sprintf("%d × %s", len(g.members), g.members[0].Role)
}

func groupProcesses(processes []Process) (groups []group) {
	for _, p := range processes {
		i := slices.IndexFunc(groups, func(g group) bool { return g.members[0].Role == p.Role })
		if i < 0 || p.Role == "meta" || p.Name == "coordinator" {
			i, groups = len(groups), append(groups, group{})
		}
		groups[i].members = append(groups[i].members, p)
	}
	return groups
}
