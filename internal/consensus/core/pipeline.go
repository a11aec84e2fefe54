package core

const (
	// LargeProposalBytes is how much must be in the pipeline for it to be limited only in bytes. Until then
	// proposals are held back so that they gather, which with a backlog would only cap the throughput.
	LargeProposalBytes = 32 << 10
	// The pipeline holds queueBytes, and as much more as is applied while an entry is being committed.
	queueBytes, maxPipelineBytes = 768 << 10, 4 << 20
)

// pipeline bounds what a leader has in its log and has not applied. Every later write waits for that, and every read for
// the part that is committed. So it widens when commits are slow, for whatever reason, and not when applying is.
// See journal/requests/busy-leader.md.
type pipeline struct {
	depth uint64 // Config.PipelineDepth

	// entries are the proposals that are not applied, of which the first few are known to be committed.
	entries   []pipelined
	committed int
	// logged and applied count bytes, and inFlight is how many were applied during the last commit.
	logged, applied, inFlight uint64
}

type pipelined struct {
	index uint64
	// logged is the pipeline's count with this entry, and applied the other at that time.
	logged, applied uint64
}

func (p *pipeline) add(index uint64, bytes int) {
	p.logged += uint64(bytes)
	p.entries = append(p.entries, pipelined{index, p.logged, p.applied})
}

// reset is for a replica that does not lead, whose entries may be replaced.
func (p *pipeline) reset() { *p = pipeline{depth: p.depth} }

func (p *pipeline) smallUncommitted() int {
	if p.logged-p.applied >= LargeProposalBytes {
		return 0
	}
	return len(p.entries) - p.committed
}

// full takes the log's indexes as they are now.
func (p *pipeline) full(applied, commit, last uint64) bool {
	if p.committed < len(p.entries) && p.entries[p.committed].index <= commit {
		p.inFlight = p.applied - p.entries[p.committed].applied
	}
	for p.committed < len(p.entries) && p.entries[p.committed].index <= commit {
		p.committed++
	}
	for p.committed > 0 && p.entries[0].index <= applied {
		p.applied, p.entries, p.committed = p.entries[0].logged, p.entries[1:], p.committed-1
	}
	if bytes := p.logged - p.applied; bytes >= LargeProposalBytes {
		return bytes >= min(queueBytes+p.inFlight, maxPipelineBytes)
	}
	return last-commit >= p.depth || last-applied >= 2*p.depth
}
