package reading

import (
	"quarry.example/quarry/internal/transport/security"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// walk lends visit each span of keys at one position, until it returns false or the next key is not among own. It returns where
// the rest of the own keys starts, or nothing at their end.
func (s *Service) walk(keys region.Range, own *security.Limits, visit func(*region.Span) bool) (next []byte) {
	piece, found := own.FirstPiece(keys)
	if !found {
		return nil
	}
	s.state.Map.Read(func(r *regionmap.Reader) {
		r.Scan(piece, func(span *region.Span) bool {
			more := visit(span)
			if end := span.Range.End; (!more || own != nil && !piece.EndsAfter(end)) && len(end) > 0 {
				if rest, found := own.FirstPiece(region.Range{Start: end, End: keys.End}); found {
					next = append(next, rest.Start...)
				}
			}
			return more
		})
	})
	return next
}
