package feedwire

// The causes of lag that lie in the feed server itself.
const (
	CauseNoMemory = "feed server out of memory"
	CauseNoMap    = "the feed server is behind the map"
)
