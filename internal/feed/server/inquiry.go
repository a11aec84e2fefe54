package server

import (
	"crypto/sha256"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/changefeed/previous"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// inquiry is a request for previous values. It is served as contents are, and so shares their pages, memory and failover.
type inquiry struct {
	previous.Question
	sum digest
}

// digest tells one question's pages from another's.
type digest [sha256.Size]byte

// digest is zero if q is nil.
func (q *inquiry) digest() digest {
	if q == nil {
		return digest{}
	}
	return q.sum
}

// checkQuestion is for a request whose range has been narrowed to the caller's own keys.
func checkQuestion(request *quarryv1.SubscribeRequest) error {
	asked := previous.Question(request.GetPreviousOf())
	if asked != nil && (!request.GetContents() || request.GetAfter() == 0) {
		return refusal.Invalid.Because("previous_of needs contents and an after")
	}
	return refusal.Invalid.If(asked.Check(wire.RangeFromProto(request.GetRange()), region.Timestamp(request.GetAfter())))
}

// ask turns the contents that a subscriber is about to read into the answers to a question, unless that is nil.
func (s *subscriber) ask(asked previous.Question) {
	if s.asks = asked != nil; s.asks {
		s.query.inquiry, s.query.Through = &inquiry{asked, sha256.Sum256(asked)}, max(s.floor, asked.Newest())
	}
}
