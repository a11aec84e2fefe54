package surveying

import (
	"fmt"
	"strings"
	"time"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/ops/keytext"
	"quarry.example/quarry/server/internal/replica/plan"
)

// choiceBytes ends a description, which must fit in a gRPC trailer. The next refusal goes on from there.
const choiceBytes = 2 << 10

// choice gathers the copies among which the operator has yet to pick.
type choice struct {
	command, lines strings.Builder
	// unlisted counts the ranges that found no room.
	unlisted int
}

func newChoice(preferred []plan.Pick) *choice {
	c := new(choice)
	c.command.WriteString("quarry survey --give-up-keys --prefer ")
	for _, pick := range preferred {
		fmt.Fprintf(&c.command, "%s,", strings.TrimSuffix(fmt.Sprint(pick.Store, ":", pick.Region), ":0"))
	}
	return c
}

func (c *choice) add(g plan.Grant) {
	switch {
	case len(g.Rivals) == 0:
	case c.lines.Len() > choiceBytes:
		c.unlisted++
	default:
		fmt.Fprintf(&c.lines, "  %.200s\n", keytext.Range(g.Range))
		for _, held := range append([]plan.Held{{Claim: g.From, Store: g.Store}}, g.Rivals...) {
			fmt.Fprintf(&c.lines, "    store %d: %s. To start from it: `%s%[1]d:%[4]d`\n", held.Store, describeCopy(held.Claim), c.command.String(), held.ID)
		}
	}
}

// describe also says how to pick. It is empty if there is nothing to.
func (c *choice) describe() string {
	lines := c.lines.String()
	if lines == "" {
		return ""
	}
	if c.unlisted > 0 {
		lines += fmt.Sprintf("  and %d more ranges\n", c.unlisted)
	}
	return "several stores have copies of keys that have no owner, and only you can tell which has the last writes:\n" + lines +
		"Pick the folder that served last in the true cluster. Higher numbers are later, but a copy that was opened in a trial restore has them without the writes. " +
		"--prefer takes a list, of which the first that has a key wins. A store's ID alone stands for all its copies. " +
		"The other copies are then deleted, so back their folders up first"
}

func describeCopy(c *plan.Claim) string {
	facts := fmt.Sprintf("region %d at version %d, last held under survey %d", c.ID, c.Epoch.Version, c.Generation)
	if c.Released != 0 {
		facts += ", last moved at " + c.Released.Time().UTC().Format(time.RFC3339Nano)
	}
	if c.Taker != 0 {
		facts += fmt.Sprintf(", was leaving for store %d", c.Taker)
	}
	if c.Rejoined != (region.Mark{}) {
		facts += fmt.Sprintf(", its folder rejoined with the mark %v", c.Rejoined)
	}
	return facts
}
