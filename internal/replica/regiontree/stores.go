package regiontree

// storeNumber is a store's place in one tree's tables. Numbers are dense, so three fit in a record whatever the IDs. They
// differ between replicas, and nothing may depend on them. Number 0 is ID 0, which stands for no store.
type storeNumber = uint64

// stores has every store that the tree has met.
type stores struct {
	// ids is only appended to, so a State can share it.
	ids     []uint64
	books   []book
	numbers map[uint64]storeNumber
	// guesses has, by an ID's last bits, the number last found.
	guesses [1 << 13]uint32
}

// book is what counts against one store. See growth.go and holdings.go.
type book struct {
	// holdings is the price of its spans, and of those whose refund is yet to be paid.
	holdings uint64
	// claim is the holdings that it may always return to. It counts from Rules5 on.
	claim uint64
	// account is what its reports have added to the map.
	account account
}

func (s *stores) guess(id uint64) *uint32 { return &s.guesses[id%uint64(len(s.guesses))] }

// number returns a store's, which it adds if need be.
func (s *stores) number(id uint64) storeNumber {
	guess := s.guess(id)
	if s.ids[*guess] != id {
		if id != 0 && s.numbers[id] == 0 {
			s.numbers[id], s.ids, s.books = storeNumber(len(s.ids)), append(s.ids, id), append(s.books, book{})
		}
		*guess = uint32(s.numbers[id])
	}
	return storeNumber(*guess)
}

// find returns a store's number, or 0.
func (s *stores) find(id uint64) storeNumber {
	if guess := *s.guess(id); s.ids[guess] == id {
		return storeNumber(guess)
	}
	return s.numbers[id]
}

// book returns a store's, which is valid until another store is added.
func (s *stores) book(id uint64) *book {
	number := s.number(id)
	return &s.books[number]
}

// lower takes an amount off a total, as far as 0.
func lower(total *uint64, amount uint64) { *total -= min(*total, amount) }
