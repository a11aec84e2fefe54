package history

import (
	"crypto/sha256"
	"time"

	"quarry.example/quarry/internal/changefeed/previous"
)

// Inquiry is a request for previous values. It is served as contents are, and so shares their pages, memory and failover.
type Inquiry struct {
	previous.Question
	// LeavesOut says that the answers wait for no store that has failed, and for no open write.
	LeavesOut bool
	sum       digest
}

// digest tells one question's pages from another's.
type digest struct {
	sum [sha256.Size]byte
	// second is when it was asked, if it may leave some out. A store that has come back must be heard.
	second int64
}

// digest is zero if q is nil.
func (q *Inquiry) digest() digest {
	if q == nil {
		return digest{}
	}
	return q.sum
}

// NewInquiry returns one that asks a question.
func NewInquiry(asked previous.Question, leavesOut bool) *Inquiry {
	q := &Inquiry{asked, leavesOut, digest{sum: sha256.Sum256(asked)}}
	if leavesOut {
		q.sum.second = time.Now().Unix()
	}
	return q
}
