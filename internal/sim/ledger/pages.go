package ledger

const pageItems = 1024

// pages is a list that grows without copying. A slice of a second's notes takes tens of
// milliseconds to move, during which the stores could send nothing.
type pages[T any] struct {
	pages []*[pageItems]T
	count int
}

func (p *pages[T]) add(item T) {
	if p.count == len(p.pages)*pageItems {
		p.pages = append(p.pages, new([pageItems]T))
	}
	*p.at(p.count) = item
	p.count++
}

func (p *pages[T]) at(i int) *T { return &p.pages[i/pageItems][i%pageItems] }

// emptied returns an empty list that takes over p's memory, except for what a burst left unused.
func (p *pages[T]) emptied() pages[T] {
	kept := min(len(p.pages), 8*(p.count/pageItems+1))
	clear(p.pages[kept:])
	return pages[T]{pages: p.pages[:kept]}
}
