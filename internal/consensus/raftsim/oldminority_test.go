package raftsim

import (
	"fmt"
	"testing"
)

// In these stories up to half of the machines go back, member files included, and every word of the operator is true.

// snapshot copies the disks of a machine whose replica is down.
func (r *replica) snapshot() leftMachine {
	return leftMachine{disk: r.disk.Copy(), memberFile: r.memberFile}
}

// requireWaitFor starts some replicas, which must not serve until the only one that has the last writes is back.
func (w *world) requireWaitFor(holder *replica, others ...*replica) {
	w.clientsWait = false
	w.reconnect()
	start(others...)
	w.requireNoService()
	holder.start()
	w.converge(w.replicas...)
}

func TestTwoOldMachinesOfFiveDoNotProveEachOther(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{true, false} {
		inOneBoot(t, 5, func(_ *testing.T, w *world) {
			a, b, holder, d, e := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3], w.replicas[4]
			w.isolate(d)
			w.isolate(e)
			w.commit()
			w.stopAll(together, a, b)
			oldA, oldB := a.snapshot(), b.snapshot()
			start(a, b)
			w.followAdvice(a, b, holder)
			holder.kill()
			a.goBack(oldA)
			b.goBack(oldB)
			w.requireWaitFor(holder, a, b, d, e)
		})
	}
}

func TestAnOldMachineGainsNothingByAnEarlierTrustedStart(t *testing.T) {
	t.Parallel()
	inOneBoot(t, 3, func(_ *testing.T, w *world) {
		holder, copied, lagging := w.replicas[0], w.replicas[1], w.replicas[2]
		holder.losePower()
		w.commit()
		w.stopAll(true, copied, lagging)
		old := copied.snapshot()
		holder.trustsDisk, copied.trustsDisk, copied.memory = true, true, memory{}
		start(holder, copied)
		w.converge(holder, copied)
		holder.kill()
		copied.goBack(old)
		holder.trustsDisk, copied.trustsDisk = false, false
		w.requireWaitFor(holder, copied, lagging)
	})
}

func TestTheMachineThatAReplicaLeftGainsNothingByTheOperatorsWordForTheNewOne(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{true, false} {
		t.Run(fmt.Sprint(trusted), func(t *testing.T) {
			inOneBoot(t, 3, func(_ *testing.T, w *world) {
				mover, lagging, holder := w.replicas[0], w.replicas[1], w.replicas[2]
				w.isolate(lagging)
				mover.kill()
				left := mover.move()
				mover.trustsDisk = trusted
				mover.start()
				w.followAdvice(mover, holder)
				holder.kill()
				mover.goBack(left)
				mover.trustsDisk = false
				w.requireWaitFor(holder, mover, lagging)
			})
		})
	}
}

func TestTwoOldMachinesOfFourWaitForTheSilentOne(t *testing.T) {
	t.Parallel()
	inOneBoot(t, 4, func(_ *testing.T, w *world) {
		a, b, holder, lagging := w.replicas[0], w.replicas[1], w.replicas[2], w.replicas[3]
		lagging.losePower()
		oldA, oldB := a.snapshot(), b.snapshot()
		w.converge(a, b, holder)
		holder.kill()
		a.goBack(oldA)
		b.goBack(oldB)
		w.requireWaitFor(holder, a, b, lagging)
	})
}
