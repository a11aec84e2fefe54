package core

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// backlogRun is a leader that always has more to propose, a millisecond at a time.
type backlogRun struct {
	// sizes are those of its entries, in turn. A commit takes from one to two times leastCommit, and applyBytes are applied in a millisecond.
	sizes                   []int
	leastCommit, applyBytes int
}

// run returns how much was applied in a millisecond, the mean of what a read would have waited for, and the most that the pipeline held.
func (b backlogRun) run() (rate, queue, peak int) {
	const length = 5000
	p, random := pipeline{depth: 4}, rand.New(rand.NewPCG(1, 2))
	var applied, commit, last uint64
	due, size := []int{0}, func(index uint64) int { return b.sizes[int(index)%len(b.sizes)] }
	waiting, effort := 0, 0
	for now := range length {
		for ; commit < last && due[commit+1] <= now; commit++ {
			waiting += size(commit + 1)
		}
		for effort = min(effort+b.applyBytes, waiting); applied < commit && effort >= size(applied+1); applied++ {
			effort, waiting, rate = effort-size(applied+1), waiting-size(applied+1), rate+size(applied+1)
		}
		for commits := now + b.leastCommit + random.IntN(b.leastCommit); !p.full(applied, commit, last); last++ {
			due = append(due, commits)
			p.add(last+1, size(last+1))
		}
		queue, peak = queue+waiting, max(peak, int(p.logged-p.applied))
	}
	return rate / length, queue / length, peak
}

func TestThePipelineKeepsApplyingBusyAndItsQueueShort(t *testing.T) {
	for _, sizes := range [][]int{{64 << 10}, {30 << 10}, {100, 64 << 10}} {
		for _, leastCommit := range []int{1, 4, 8, 16} {
			for _, applyBytes := range []int{10 << 10, 100 << 10} {
				b := backlogRun{sizes, leastCommit, applyBytes}
				rate, queue, _ := b.run()
				require.Greater(t, rate, applyBytes*9/10, "%+v", b)
				require.Less(t, queue, queueBytes*3/2, "%+v", b)
			}
		}
	}
}

func TestThePipelineIsBoundedHoweverSlowCommitsAre(t *testing.T) {
	_, _, peak := backlogRun{[]int{64 << 10}, 100, 100 << 10}.run()
	require.LessOrEqual(t, peak, maxPipelineBytes+64<<10)
	rate, _, _ := backlogRun{[]int{64 << 10}, 200, 1 << 20}.run()
	require.LessOrEqual(t, rate, maxPipelineBytes/200)
}

func TestSmallEntriesAreLeftToGather(t *testing.T) {
	p := pipeline{depth: 4}
	for last := range p.depth {
		require.False(t, p.full(0, 0, last))
		p.add(last+1, 100)
	}
	require.True(t, p.full(0, 0, p.depth))
	require.False(t, p.full(0, 1, p.depth))
	require.Equal(t, 3, p.smallUncommitted())
	p.add(p.depth+1, LargeProposalBytes)
	require.Zero(t, p.smallUncommitted(), "a backlog waits for nothing")
	p.add(p.depth+2, maxPipelineBytes)
	p.reset()
	require.False(t, p.full(0, 0, 0), "a lost term's entries count no more")
	require.True(t, p.full(0, 2*p.depth, 2*p.depth), "nor do small entries pile up before applying")
}
