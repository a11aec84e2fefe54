package measure

import "time"

// Takeovers are those that followed one fault.
type Takeovers struct {
	// Last is how long after the fault one last ended, and Late the longest that any ended after it was due.
	Last, Late time.Duration
}

// Add takes in others of the same fault.
func (t *Takeovers) Add(other Takeovers) {
	t.Last, t.Late = max(t.Last, other.Last), max(t.Late, other.Late)
}
