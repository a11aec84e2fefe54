package replica

import (
	"errors"
	"io"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/server/internal/consensus"
)

// A stream is read this far ahead of its answers, or by one request if that is larger.
const streamAheadRequests, streamAheadBytes = 256, 256 << 10

// streamedLookup is a request, and the first round of the barrier to begin after it arrived.
type streamedLookup struct {
	request *quarryv1.LookupRequest
	round   *consensus.ReadBatch
	bytes   int64
}

// LookupStream keeps reading while earlier requests wait, so that they share rounds of the barrier.
func (s mapService) LookupStream(stream quarryv1.MapService_LookupStreamServer) error {
	ctx, waiting, room := stream.Context(), make(chan streamedLookup, streamAheadRequests), semaphore.NewWeighted(streamAheadBytes)
	var ended error
	go func() {
		defer close(waiting)
		for ended == nil {
			var l streamedLookup
			if l.request, ended = stream.Recv(); ended != nil {
				return
			}
			// With this least weight, whatever has room also fits in the channel.
			l.bytes = int64(min(max(proto.Size(l.request), streamAheadBytes/streamAheadRequests), streamAheadBytes))
			l.round = s.node.NextReadBatch()
			if ended = room.Acquire(ctx, l.bytes); ended == nil {
				waiting <- l
			}
		}
	}()
	for l := range waiting {
		if _, err := l.round.Wait(ctx); err != nil {
			return refused(err)
		}
		response, err := s.answerLookup(l.request)
		if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		room.Release(l.bytes)
	}
	if errors.Is(ended, io.EOF) {
		return nil
	}
	return ended
}
