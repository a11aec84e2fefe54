package replica

import (
	"errors"
	"io"
	"strings"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/internal/transport/wire"
	"quarry.example/quarry/region"
)

// reportRequest is one message of a gRPC report stream, on its way through the log.
type reportRequest struct {
	*future
	pieces int
}

// Report keeps reading while earlier requests commit, and answers them in order.
func (s mapService) Report(stream quarryv1.MapService_ReportServer) error {
	requests := make(chan reportRequest, clientRequests)
	go s.receiveReports(stream, requests)
	for request := range requests {
		body, err := request.wait(stream.Context())
		if err != nil {
			return err
		}
		response, err := reportResponse(body, request.pieces)
		if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

// receiveReports ends with the stream, or with a request that carries the error that ended it.
func (s mapService) receiveReports(stream quarryv1.MapService_ReportServer, requests chan<- reportRequest) {
	defer close(requests)
	caller := security.PeerOf(stream.Context())
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return
		}
		request := reportRequest{future: newFuture()}
		if err == nil {
			var payload []byte
			payload, request.pieces = encodeReports(message)
			err = s.proposeReports(caller, payload, request.future, 0)
		} else if refusal.From(err).Reason == refusal.Overloaded {
			// gRPC's code for a message that is too long would invite a retry.
			err = refusal.Invalid.If(err)
		}
		if err != nil {
			request.Reply(0, nil, err)
		}
		select {
		case requests <- request:
		case <-stream.Context().Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func encodeReports(message *quarryv1.ReportRequest) (payload []byte, pieces int) {
	var encoder wire.ReportEncoder
	for _, report := range message.GetReports() {
		for i, piece := range report.GetPieces() {
			encoder.Add(&region.Report{
				Region:  wire.RegionFromProto(piece.GetRegion()),
				Counter: piece.GetCounter(), Unmeasured: piece.GetUnmeasured(), Short: piece.GetShort(),
			}, i > 0)
			pieces++
		}
	}
	return encoder.Buf, pieces
}

var verdicts = [...]quarryv1.Verdict{
	region.Saved:      quarryv1.Verdict_VERDICT_SAVED,
	region.Outdated:   quarryv1.Verdict_VERDICT_OUTDATED,
	region.SendInFull: quarryv1.Verdict_VERDICT_SEND_IN_FULL,
	region.Invalid:    quarryv1.Verdict_VERDICT_INVALID,
}

func reportResponse(body []byte, pieces int) (*quarryv1.ReportResponse, error) {
	position, exceptions, err := wire.DecodeVerdicts(body, pieces)
	if err != nil {
		return nil, err
	}
	response := &quarryv1.ReportResponse{Position: position, Answers: make([]*quarryv1.ReportAnswer, pieces)}
	saved := &quarryv1.ReportAnswer{Verdict: quarryv1.Verdict_VERDICT_SAVED}
	for i := range response.Answers {
		response.Answers[i] = saved
	}
	for i := range exceptions {
		e := &exceptions[i]
		answer := &quarryv1.ReportAnswer{Verdict: verdicts[e.Verdict], Cause: strings.ToValidUTF8(e.Cause, "")}
		if e.Verdict == region.Outdated {
			answer.Held = wire.SpanToProto(&e.Held)
		}
		response.Answers[e.Index] = answer
	}
	return response, nil
}
