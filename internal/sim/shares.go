package sim

import (
	"math"

	"quarry.example/quarry/server/internal/sim/worker"
	"quarry.example/quarry/server/internal/sim/workload"
)

// Workers are kept small, and each does one kind of work. In a big Go process most of the time goes
// into waking idle processors, and a scan or a burst of deliveries makes the paced reads late.
const (
	pacedCallsPerWorker   = 25_000
	eagerClientsPerWorker = 25
	connectionsPerWorker  = 1000
	subscribersPerWorker  = 5000
	// deliveredPerWorker is in bytes of values a second.
	deliveredPerWorker = 300e6
	// abusersPerWorker counts entries, since it is the leader that bounds the work of each.
	abusersPerWorker = 8
	// keysPerCall is how many more keys in a batch count as one more call. They cost less than that,
	// but drawing and checking them comes in lumps, which make the other calls late.
	keysPerCall = 10

	// plainProcessors is for every worker but one of paced reads.
	plainProcessors, pacedProcessors = 4, 2
)

// demand is one kind of work for load workers.
type demand struct {
	// size is in workers. It cannot be spread over more than its clients.
	size       float64
	clients    int
	processors int
	share      func(*worker.Shares) *workload.Share
}

func (d *demand) workers() int { return min(max(int(math.Ceil(d.size)), 1), d.clients) }

func demandsOf(w *workload.Workload) (demands []demand) {
	paced := demand{processors: pacedProcessors, share: func(s *worker.Shares) *workload.Share { return &s.Paced }}
	eager := demand{processors: plainProcessors, share: func(s *worker.Shares) *workload.Share { return &s.Eager }}
	subscribers := demand{processors: plainProcessors, share: func(s *worker.Shares) *workload.Share { return &s.Subscribers }}
	bystanders := demand{processors: plainProcessors, share: func(s *worker.Shares) *workload.Share { return &s.Bystanders }}
	for i := range w.Load {
		switch l := &w.Load[i]; {
		case !l.IsRead():
		case l.IsEager():
			eager.size += float64(l.Clients) / eagerClientsPerWorker
			eager.clients += l.Clients
		default:
			paced.size = max(paced.size, pacedCallsAt(w, l.From)/pacedCallsPerWorker)
			paced.clients += l.Clients
		}
	}
	for _, cohort := range w.Subscribers {
		d := &subscribers
		if cohort.IsBystander() {
			d = &bystanders
		}
		count := float64(cohort.Count)
		d.size += max(float64(cohort.Connections())/connectionsPerWorker, count/subscribersPerWorker, count*writtenIn(w, &cohort.Where)/deliveredPerWorker)
		d.clients += cohort.Connections()
	}
	abusers := demand{processors: plainProcessors, share: func(s *worker.Shares) *workload.Share { return &s.Abusers }}
	for _, a := range w.Abusers {
		abusers.size += 1.0 / abusersPerWorker
		abusers.clients += a.Clients
	}
	for _, d := range []demand{paced, eager, subscribers, bystanders, abusers} {
		if d.clients > 0 {
			demands = append(demands, d)
		}
	}
	return demands
}

// writtenIn returns about how many bytes a second are written to one of a cohort's ranges, on average.
func writtenIn(w *workload.Workload, where *workload.Where) (perSecond float64) {
	for i := range w.Load {
		l := &w.Load[i]
		overlap := max(min(l.Span[1], where.Span[1])-max(l.Span[0], where.Span[0]), 0)
		if where.Width != nil {
			overlap *= min(float64(where.Width.IntAt(0.5))/float64(w.Cluster.Regions)/(where.Span[1]-where.Span[0]), 1)
		}
		if l.Kind == workload.Write && overlap > 0 {
			perSecond += l.PerSecond * float64(l.Batch.IntAt(0.5)*l.ValueBytes.IntAt(0.5)) * overlap / (l.Span[1] - l.Span[0])
		}
	}
	return perSecond
}

func pacedCallsAt(w *workload.Workload, at workload.Seconds) (perSecond float64) {
	for i := range w.Load {
		if l := &w.Load[i]; l.IsRead() && !l.IsEager() && l.From <= at && (l.To == 0 || at < l.To) {
			perSecond += l.PerSecond * (1 + float64(l.Batch.IntAt(0.5)-1)/keysPerCall)
		}
	}
	return perSecond
}

// suitedWorkers returns how many load workers a workload needs. There is always one, to scan the map.
func suitedWorkers(w *workload.Workload) (workers int) {
	for _, d := range demandsOf(w) {
		workers += d.workers()
	}
	return max(workers, 1)
}

// shareLoad gives each kind of work its own workers, in proportion, if there are enough for that.
func shareLoad(w *workload.Workload, loads []*process) {
	demands, free, unmet := demandsOf(w), loads, suitedWorkers(w)
	for i, d := range demands {
		own := loads
		if len(loads) >= len(demands) {
			count := min(max(len(free)*d.workers()/unmet, 1), len(free)-(len(demands)-1-i))
			own, free, unmet = free[:count], free[count:], unmet-d.workers()
		}
		for index, p := range own {
			*d.share(&p.shares) = workload.Share{Index: index, Of: len(own)}
			p.processors += d.processors * max(int(math.Ceil(d.size/float64(min(len(own), d.clients)))), 1)
		}
	}
}
