package region

// Size is the total of the regions that touch a range, exact at one log position.
type Size struct {
	// Position is the log position that the figures describe.
	Position uint64
	// Bytes, Keys and Regions count in full every region that touches the range.
	Bytes, Keys, Regions uint64
	// InsideBytes counts only the regions that lie wholly inside the range.
	InsideBytes uint64
	// HasGaps says that some key of the range is in no region, or in one that nobody has reported since a restore, whose figures are the backup's.
	HasGaps bool
}

// Part is one piece of a range that was cut at region boundaries.
type Part struct {
	Range                Range
	Bytes, Keys, Regions uint64
	// HasGaps is as for a Size.
	HasGaps bool
}

// StoreTotal is how much one store holds.
type StoreTotal struct {
	Store uint64
	// LeaderBytes, LeaderKeys and LeaderRegions count the regions that the store leads.
	LeaderBytes, LeaderKeys, LeaderRegions uint64
	// PeerBytes and PeerRegions count every region that has the store among its peers.
	PeerBytes, PeerRegions uint64
	// UnconfirmedRegions is how many of those nobody has reported since a restore. Their figures are the backup's.
	UnconfirmedRegions uint64
}
