package alarm

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"
)

const (
	// lookPeriod is how soon a process that one processor cannot carry gets the others. It is a round of the checks.
	lookPeriod = 200 * time.Millisecond
	// fullCores is what one processor can carry. With several, the same work takes about a quarter more.
	fullCores, fullCoresOfSeveral = 0.85, 0.9
	// calmLooks is how many looks a process must have been calm for, on average, to go back to one.
	calmLooks = 10
)

// economy is the state of Economize. most is 0 while that is not running.
var economy struct {
	sync.Mutex
	most  int
	gauge gauge
}

// Economize runs the process on one processor whenever that can carry its work, until ctx ends. With a second, Go wakes a
// thread for each goroutine that becomes ready, which costs more than most of them do. See journal/simulator/simulator-cost.md.
func Economize(ctx context.Context) {
	economy.Lock()
	defer economy.Unlock()
	economy.most, economy.gauge = runtime.GOMAXPROCS(0), gauge{}
	useProcessors(1)
	for used, at := cpuTime(), time.Now(); ctx.Err() == nil; {
		economy.Unlock()
		time.Sleep(lookPeriod)
		economy.Lock()
		usedBefore, before := used, at
		used, at = cpuTime(), time.Now()
		if economy.gauge.needsSeveral(float64(used-usedBefore) / float64(at.Sub(before))) {
			useProcessors(economy.most)
		} else {
			useProcessors(1)
		}
	}
	useProcessors(economy.most)
	economy.most = 0
}

// ExpectLongJob is called before a long job that cannot Yield, such as a library's. It gives back the processors that
// Economize has taken, until the process is calm again.
func ExpectLongJob() {
	economy.Lock()
	defer economy.Unlock()
	if economy.most > 0 {
		economy.gauge = gauge{several: true}
		useProcessors(economy.most)
	}
}

func useProcessors(count int) {
	runtime.GOMAXPROCS(count)
	alone.Store(count == 1)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for wrong arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// gauge judges a process by the cores that it used at its last looks.
type gauge struct {
	several bool
	// looks have been taken since it last decided whether to keep several, and cores is their sum.
	looks int
	cores float64
}

func (g *gauge) needsSeveral(cores float64) bool {
	g.looks, g.cores = g.looks+1, g.cores+cores
	switch {
	case !g.several:
		*g = gauge{several: cores > fullCores}
	case g.looks == calmLooks:
		*g = gauge{several: g.cores/calmLooks > fullCoresOfSeveral}
	}
	return g.several
}
