package history

import (
	"crypto/sha256"

	"quarry.example/quarry/internal/changefeed/previous"
)

// Inquiry is a request for previous values. It is served as contents are, and so shares their pages, memory and failover.
type Inquiry struct {
	previous.Question
	sum digest
}

// digest tells one question's pages from another's.
type digest [sha256.Size]byte

// digest is zero if q is nil.
func (q *Inquiry) digest() digest {
	if q == nil {
		return digest{}
	}
	return q.sum
}

// NewInquiry returns one that asks a question.
func NewInquiry(asked previous.Question) *Inquiry { return &Inquiry{asked, sha256.Sum256(asked)} }
