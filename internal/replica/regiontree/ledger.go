package regiontree

import (
	"maps"
	"slices"
)

// ledger has a number for each store, or region, and leaves out those at 0.
type ledger map[uint64]uint64

func (l *ledger) add(store, amount uint64) {
	if amount == 0 {
		return
	}
	if *l == nil {
		*l = ledger{}
	}
	(*l)[store] += amount
}

// subtract stops at 0.
func (l *ledger) subtract(store, amount uint64) {
	if held := (*l)[store]; held > amount {
		(*l)[store] = held - amount
	} else {
		delete(*l, store)
	}
}

func (l *ledger) appendTo(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(len(*l)))
	for _, store := range slices.Sorted(maps.Keys(*l)) {
		dst = appendNumbers(dst, store, (*l)[store])
	}
	return dst
}

func (l *ledger) readFrom(d *decoder) error {
	var stores uint64
	err := d.numbers(&stores)
	for ; stores > 0 && err == nil; stores-- {
		var store, amount uint64
		err = d.numbers(&store, &amount)
		l.add(store, amount)
	}
	return err
}
