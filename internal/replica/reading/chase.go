package reading

import "quarry.example/quarry/internal/transport/refusal"

// mostLaps without a gain end a watch. One alone may have met a burst of changes.
const mostLaps = 2

var errOutpaced = refusal.Expired.Because("this watch cannot reach the map's present state, since over %d MiB of regions change while it takes that much: "+
	"watch over a faster link, or only the changes", backlogBytes>>20)

// chase follows a watcher that lacks too much for a backlog, and so gets a whole state only by gaining on the changes.
// A lap ends once it has been sent most of what it lacked.
type chase struct {
	// lacked is how many bytes it lacked as the lap began, and sent how many it has been sent since.
	lacked, sent int
	// lost counts the laps in a row in which it gained less than a tenth.
	lost int
}

// lacks takes an estimate of the watcher's backlog.
func (c *chase) lacks(bytes int) {
	switch {
	case bytes <= backlogBytes:
		*c = chase{}
	case c.sent < c.lacked*3/4:
	case c.lacked > 0 && bytes > c.lacked*9/10:
		*c = chase{lacked: bytes, lost: c.lost + 1}
	default:
		*c = chase{lacked: bytes}
	}
}

func (c *chase) hopeless() bool { return c.lost >= mostLaps }
