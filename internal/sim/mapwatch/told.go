package mapwatch

import (
	"math"
	"slices"
)

const (
	untold   = math.MaxUint64
	pageRows = 1024
)

// toldTable has a row for each region ID and a column for each watch. All watches hear of the same IDs at
// about the same time, so only the first of them misses the processor's cache.
type toldTable struct {
	columns int
	rows    map[uint64]int
	pages   [][]uint64
}

func newToldTable(columns int) *toldTable {
	return &toldTable{columns: columns, rows: map[uint64]int{}}
}

// toldColumn holds the print that one watch was last told for each ID.
type toldColumn struct {
	*toldTable
	column int
}

func (c toldColumn) cell(row int) *uint64 {
	return &c.pages[row/pageRows][row%pageRows*c.columns+c.column]
}

func (c toldColumn) get(id uint64) (last uint64, told bool) {
	if row, ok := c.rows[id]; ok && *c.cell(row) != untold {
		return *c.cell(row), true
	}
	return 0, false
}

func (c toldColumn) set(id, last uint64) {
	row, ok := c.rows[id]
	if !ok {
		row = len(c.rows)
		if c.rows[id] = row; row%pageRows == 0 {
			c.pages = append(c.pages, slices.Repeat([]uint64{untold}, pageRows*c.columns))
		}
	}
	*c.cell(row) = last
}

func (c toldColumn) forget(id uint64) {
	if row, ok := c.rows[id]; ok {
		*c.cell(row) = untold
	}
}

func (c toldColumn) clear() {
	for row := range len(c.rows) {
		*c.cell(row) = untold
	}
}
