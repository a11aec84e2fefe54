package reading

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// lookUpRoutes is Reader.Lookup for clients. A region that only a backup has may be at an older epoch than one that was
// acknowledged, so it is no route: its keys are a gap, and its ID finds nothing.
func lookUpRoutes(r *regionmap.Reader, queries []region.Query, visit func(*region.Span)) {
	asked := 0
	r.Lookup(queries, func(span *region.Span) {
		switch asked++; {
		case span == nil || !span.Unconfirmed():
			visit(span)
		case queries[asked-1].By == region.ByID:
			visit(nil)
		default:
			visit(&region.Span{Region: region.Region{Range: span.Range, Epoch: region.Epoch{Version: span.Epoch.Version}}})
		}
	})
}
