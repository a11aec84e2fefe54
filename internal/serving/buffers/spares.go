package buffers

// Spares keeps a few values that take megabytes to grow. A sync.Pool would grow one for each core, and drop
// those that go unused for two collections, so that collecting would itself make garbage.
type Spares[T any] chan *T

// Get returns a value that was put back, or else a zero one.
func (s Spares[T]) Get() *T {
	select {
	case spare := <-s:
		return spare
	default:
		return new(T)
	}
}

// Put keeps a value, if there is room.
func (s Spares[T]) Put(spare *T) {
	select {
	case s <- spare:
	default:
	}
}
