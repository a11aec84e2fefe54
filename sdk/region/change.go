package region

// MaxValueBytes is the longest value that a change feed carries.
const MaxValueBytes = 8 << 20

// Change is one committed put or delete. Its key and timestamp identify it.
type Change struct {
	Key, Value []byte
	// Timestamp is when the change was committed.
	Timestamp Timestamp
	// Deleted says that the key was deleted. Value is then empty.
	Deleted bool
}
