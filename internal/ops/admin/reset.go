package admin

import (
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/encoding/protojson"

	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
)

// handleReset adds the one route that writes. It stays out of the generated routes, which every
// role may call.
func (s *Server) handleReset() {
	s.handle("POST /v1/reset-range", quarryv1.RepairService_ResetRange_FullMethodName, s.limited(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := runtime.NewServerMetadataContext(r.Context(), runtime.ServerMetadata{})
		if response, err := s.reset(r); err != nil {
			runtime.HTTPError(ctx, s.json, jsonFormat, w, r, err)
		} else {
			runtime.ForwardResponseMessage(ctx, s.json, jsonFormat, w, r, response)
		}
	})))
}

func (s *Server) reset(r *http.Request) (*quarryv1.ResetRangeResponse, error) {
	if err := misplaced(r); err != nil {
		return nil, err
	}
	request := new(quarryv1.ResetRangeRequest)
	body, err := io.ReadAll(withoutBOM(r.Body))
	if err == nil {
		err = protojson.Unmarshal(body, request)
	}
	if err != nil {
		return nil, refusal.Invalid.Because(`the body must be JSON, such as {"range": {"start": "YQ=="}}: %v`, err)
	}
	return quarryv1.NewRepairServiceClient(s.self).ResetRange(r.Context(), request)
}
