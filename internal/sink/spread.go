package sink

import (
	"fmt"
	"slices"
)

// unknownSpread stands for a number of partitions that the records do not show.
const unknownSpread = 0

// keyedPartitions returns over how many partitions the keys go. That is what its checkpoints or its own records show, or if it
// has none, what all the others' do, since any may have had its keys. The operator's number counts only where they show no single one.
func (t *topic) keyedPartitions(all []traces) (int, error) {
	names := map[string]bool{}
	for _, p := range all {
		for name := range p.writers {
			names[name] = true
		}
	}
	if own := string(t.subscription); names[own] {
		names = map[string]bool{own: true}
	}
	var shown []int
	for name := range names {
		shown = append(shown, spreadsOf(name, all)...)
	}
	if t.source.Spread != 0 && t.source.Destination == t.ID() {
		shown = []int{t.source.Spread}
	}
	slices.Sort(shown)
	shown = slices.Compact(shown)
	certain := len(shown) == 1 && shown[0] != unknownSpread && shown[0] <= len(all)
	switch {
	case t.givenSpread > len(all):
		return 0, fmt.Errorf("--partitions is %d, but the topic %s has only %d", t.givenSpread, t.name, len(all))
	case certain && t.givenSpread != 0 && t.givenSpread != shown[0]:
		return 0, fmt.Errorf("the keys in the topic %s go over %d partitions, and moving them would break their order: leave --partitions out, or send to a new topic", t.name, shown[0])
	case certain:
		return shown[0], nil
	case t.givenSpread != 0:
		return t.givenSpread, nil
	case len(shown) == 0 && (len(all) == 1 || !slices.ContainsFunc(all, func(p traces) bool { return p.cut })):
		return len(all), nil
	default:
		return 0, fmt.Errorf("the records in the topic %s do not show over how many of its %d partitions this subscription's keys have gone, and moving them would break their order: "+
			"send to a new topic, or give --partitions the number that it had when the last sink of those keys first started, or for a sink before v0.7.0, last started", t.name, len(all))
	}
}

// spreadsOf returns the numbers of partitions that one subscription's last records give.
func spreadsOf(name string, all []traces) (given []int) {
	marked := unknownSpread
	for i, p := range all {
		w, wrote := p.writers[name]
		if w.spread > 0 {
			given = append(given, w.spread)
		}
		// A sink before v0.7.0 gave no number, and marked exactly the partitions with keys. Retention may have removed the last ones' markers.
		if w.marked {
			marked = i + 1
		} else if wrote || p.cut {
			marked = unknownSpread
		}
	}
	if len(given) == 0 {
		return []int{marked}
	}
	return given
}
