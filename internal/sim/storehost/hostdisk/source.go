package hostdisk

import (
	"bytes"

	"quarry.example/quarry/region"
)

// source returns the next of some versions, by key and then by time, or nil after the last.
type source func() version

// merged returns the versions of at least one source, and only one of any copies.
func merged(sources []source) source {
	next := interleaved(sources)
	return dropping(next, func(v, following version) bool { return v.compare(following) == 0 })
}

func interleaved(sources []source) source {
	if len(sources) == 1 {
		return sources[0]
	}
	left, right := interleaved(sources[:len(sources)/2]), interleaved(sources[len(sources)/2:])
	a, b := left(), right()
	return func() (v version) {
		if a != nil && (b == nil || a.compare(b) < 0) {
			v, a = a, left()
		} else if b != nil {
			v, b = b, right()
		}
		return v
	}
}

// withoutReplaced leaves out the versions that a later one had replaced by upTo.
func withoutReplaced(next source, upTo region.Timestamp) source {
	return dropping(next, func(v, following version) bool {
		return following.timestamp() <= upTo && bytes.Equal(v.key(), following.key())
	})
}

// dropping leaves out the versions that the following one makes needless.
func dropping(next source, needless func(v, following version) bool) source {
	following := next()
	return func() (v version) {
		for v == nil && following != nil {
			if v, following = following, next(); following != nil && needless(v, following) {
				v = nil
			}
		}
		return v
	}
}
