package client

// heldParts keeps back the responses of a watch that leave a copy between two states of the map, until the one that
// completes them. It holds at most about twice what the copy lacks, since a region's later state replaces its earlier.
type heldParts struct {
	// position is that of the last response.
	position uint64
	// parts are in order, and each is less than half the size of the one before, so that merging them costs little.
	parts []MapUpdate
}

// add returns what may be applied, now that this response has come.
func (h *heldParts) add(response MapUpdate) (_ MapUpdate, whole bool) {
	if response.Clear {
		h.parts = nil
	}
	repeats := response.Position > 0 && response.Position == h.position && !response.Clear
	whole = !repeats || len(h.parts)+response.entries() == 0
	h.position = response.Position
	for last := len(h.parts) - 1; last >= 0 && (whole || h.parts[last].entries() <= 2*response.entries()); last-- {
		response = h.parts[last].followedBy(response)
		h.parts[last] = MapUpdate{}
		h.parts = h.parts[:last]
	}
	if !whole {
		h.parts = append(h.parts, response)
	}
	return response, whole
}
