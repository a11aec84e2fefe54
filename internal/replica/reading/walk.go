package reading

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// walk lends visit each span of keys until it returns false, with the tree locked. It returns where
// the rest of keys starts, or nothing at their end.
func (s *Service) walk(keys region.Range, visit func(*region.Span) bool) (next []byte) {
	// A scan must not be given the key that is being overwritten, so two buffers take turns.
	var spare []byte
	for more := true; more; more = more && len(next) > 0 {
		next, spare = spare[:0], next
		held := 0
		s.state.Map.Read(func(r *regionmap.Reader) {
			r.Scan(keys, func(span *region.Span) bool {
				more = visit(span)
				held++
				if more && held < spansPerHold {
					return true
				}
				if keys.EndsAfter(span.Range.End) {
					next = append(next, span.Range.End...)
				}
				return false
			})
		})
		keys.Start = next
	}
	return next
}
