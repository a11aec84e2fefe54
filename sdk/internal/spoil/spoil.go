// Package spoil poisons lent and pooled memory when it is taken back, in builds with the race
// detector or the tag "spoil". Code that kept a slice too long then reads junk at once, or is reported as a race,
// instead of going wrong only under load. In other builds it costs nothing.
package spoil

const junk = 0xdbdbdbdbdbdbdbdb

// Slice returns s emptied for reuse. In those builds it first overwrites the elements: bytes
// and IDs with junk, and anything else with its zero value.
func Slice[T any](s []T) []T {
	if Enabled {
		overwrite(s)
	}
	return s[:0]
}

func overwrite[T any](s []T) {
	switch numbers := any(s).(type) {
	case []byte:
		fill(numbers, junk&0xff)
	case []uint64:
		fill(numbers, junk)
	default:
		clear(s)
	}
}

// fill copies in doubling runs, since the race detector is slow to check one element at a time.
func fill[T any](s []T, value T) {
	for done := copy(s, []T{value}); done < len(s); {
		done += copy(s[done:], s[:done])
	}
}
