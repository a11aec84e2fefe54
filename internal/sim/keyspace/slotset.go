package keyspace

// SlotSet is a set of a Map's slots, at a bit for each.
type SlotSet []uint64

// NewSlotSet returns an empty set.
func (m *Map) NewSlotSet() SlotSet { return make(SlotSet, (m.Regions()+63)/64) }

// Add adds a slot.
func (s SlotSet) Add(slot int) { s[slot/64] |= 1 << (slot % 64) }

// Has reports whether a slot has been added.
func (s SlotSet) Has(slot int) bool { return s[slot/64]&(1<<(slot%64)) != 0 }
