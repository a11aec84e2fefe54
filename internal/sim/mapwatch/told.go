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
	// lives counts, by row, those of its ID that are remembered.
	lives  []int32
	vacant []int
}

func newToldTable(columns int) *toldTable {
	return &toldTable{columns: columns, rows: map[uint64]int{}}
}

// rowOf returns an ID's row, which it adds if need be.
func (t *toldTable) rowOf(id uint64) int {
	row, ok := t.rows[id]
	if ok {
		return row
	}
	if last := len(t.vacant) - 1; last >= 0 {
		row, t.vacant = t.vacant[last], t.vacant[:last]
	} else if row, t.lives = len(t.lives), append(t.lives, 0); row%pageRows == 0 {
		t.pages = append(t.pages, slices.Repeat([]uint64{untold}, pageRows*t.columns))
	}
	t.rows[id] = row
	return row
}

// addLife returns the row of a life's ID, which lasts until dropLife has been called as often.
func (t *toldTable) addLife(id uint64) (row int) {
	row = t.rowOf(id)
	t.lives[row]++
	return row
}

func (t *toldTable) dropLife(id uint64, row int) {
	if t.lives[row]--; t.lives[row] > 0 {
		return
	}
	for column := range t.columns {
		*toldColumn{t, column}.cell(row) = untold
	}
	delete(t.rows, id)
	t.vacant = append(t.vacant, row)
}

// toldColumn holds the print that one watch was last told for each ID, or untold.
type toldColumn struct {
	*toldTable
	column int
}

func (c toldColumn) cell(row int) *uint64 {
	return &c.pages[row/pageRows][row%pageRows*c.columns+c.column]
}

func (c toldColumn) has(id uint64) bool {
	row, ok := c.rows[id]
	return ok && *c.cell(row) != untold
}

func (c toldColumn) forget(id uint64) {
	if row, ok := c.rows[id]; ok {
		*c.cell(row) = untold
	}
}

func (c toldColumn) clear() {
	for row := range c.lives {
		*c.cell(row) = untold
	}
}
