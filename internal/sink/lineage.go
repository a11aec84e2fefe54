package sink

import (
	"fmt"
	"slices"
)

// Lineage is the IDs of the clusters that a cluster was restored from, and lastly its own.
//
// A cluster and its restores have the same subscriptions, and a backup that is tried out runs beside the live cluster. So a restored
// cluster's sinks leave its ID at the destination, and only that cluster and its own restores go on there.
type Lineage []uint64

// stamp is what a sink leaves at the destination. It is empty for a cluster that was never restored.
func (l Lineage) stamp() string {
	if len(l) < 2 {
		return ""
	}
	return fmt.Sprint(l[len(l)-1])
}

// stamps returns all that a destination may have.
func (s *Source) stamps() []string {
	allowed := []string{"", s.excused}
	for _, cluster := range s.Lineage {
		allowed = append(allowed, fmt.Sprint(cluster))
	}
	return allowed
}

// checkStamp refuses a destination that another restore has written. The operator's word excuses one, if this is a restore too:
// a backup may be restored a second time, on the same stores.
func (s *Source) checkStamp(destination, stamp string) error {
	if slices.Contains(s.stamps(), stamp) {
		return nil
	}
	refusal := fmt.Errorf("%s was last written by the restored cluster %s, as when a backup is tried out with its sinks, so it may have that one's writes, "+
		"and markers that hide this one's: have its readers start afresh, %s", destination, stamp, fillGap(0))
	switch {
	case s.Lineage.stamp() == "":
		return refusal
	case s.After == 0:
		return fmt.Errorf("%w. Only if that cluster was no trial, and this one has since been restored on the same stores, give --after the lowest last marker", refusal)
	default:
		s.excused = stamp
		return nil
	}
}
