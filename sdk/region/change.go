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
	// Before is nil unless the feed asked for previous values. Stores that log changes as JSON write nothing for it.
	Before *Before `json:",omitempty"`
}

// Before is what a key held just before a change.
type Before struct {
	Value []byte
	// Existed is false if it held nothing, and in a range's contents, which begin a copy.
	Existed bool
	// Contents says that the change is one of those.
	Contents bool
}

// Size returns the length of the key and the values.
func (c *Change) Size() int {
	if c.Before == nil {
		return len(c.Key) + len(c.Value)
	}
	return len(c.Key) + len(c.Value) + len(c.Before.Value)
}
