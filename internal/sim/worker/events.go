package worker

// FinalQuiesce is the index of the event that ends every run.
const FinalQuiesce = -1

// Active is an event of the workload that is in force.
type Active struct {
	Index int
	// Stores are those that it stops, or whose history it slows.
	Stores []uint64
	// Host is the store host that it stops, if that is its target.
	Host int
}

// inForce keeps a worker in step with the events in force, whichever changes it has missed.
type inForce map[int]func()

func (undos *inForce) set(active []Active, begin func(Active) (undo func())) {
	next := inForce{}
	for _, a := range active {
		undo, begun := (*undos)[a.Index]
		delete(*undos, a.Index)
		if !begun {
			undo = begin(a)
		}
		next[a.Index] = undo
	}
	for _, undo := range *undos {
		undo()
	}
	*undos = next
}
