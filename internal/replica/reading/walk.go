package reading

import (
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/regionmap"
)

// walk lends visit each span of keys at one position, until it returns false. It returns where
// the rest of keys starts, or nothing at their end.
func (s *Service) walk(keys region.Range, visit func(*region.Span) bool) (next []byte) {
	s.state.Map.Read(func(r *regionmap.Reader) {
		r.Scan(keys, func(span *region.Span) bool {
			more := visit(span)
			if !more && keys.EndsAfter(span.Range.End) {
				next = append(next, span.Range.End...)
			}
			return more
		})
	})
	return next
}
