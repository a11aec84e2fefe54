package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/state/feeds"
)

// mostNamed is how many subscriptions have a problem of their own.
const mostNamed = 3

// Holds are the named subscriptions that have kept every store's history for too long, or have lost it.
type Holds struct {
	// Limit is the age at which a checkpoint's history expires, or 0.
	Limit time.Duration
	// Overdue have used half of it, or if there is none, all of a new cluster's. The oldest is first.
	Overdue []client.NamedSubscription
	Expired []client.NamedSubscription
}

// holds lists all the subscriptions only if the retention point is old enough for one to be overdue.
func (o *Observer) holds(ctx context.Context) (Holds, error) {
	expired, err := o.Client.ExpiredSubscriptions(ctx)
	if err != nil {
		return Holds{}, err
	}
	limits, oldest, err := o.Client.Held(ctx)
	h := Holds{Limit: limits.LongestHold(), Expired: expired}
	overdue := cmp.Or(h.Limit/2, max(feeds.DefaultMaxHold, limits.Window))
	if err != nil || oldest < overdue {
		return h, err
	}
	all, err := o.Client.Subscriptions(ctx)
	h.Overdue = slices.DeleteFunc(all, func(s client.NamedSubscription) bool { return s.Held < overdue || s.HistoryExpired })
	slices.SortStableFunc(h.Overdue, func(a, b client.NamedSubscription) int { return cmp.Compare(b.Held, a.Held) })
	return h, err
}

func (h Holds) problems() (problems []Problem) {
	for _, s := range h.Overdue[:min(len(h.Overdue), mostNamed)] {
		next := "Nothing limits that: `quarry subscription retention --max-hold DURATION` does."
		if h.Limit > 0 {
			next = fmt.Sprintf("It loses its history in %v, unless it catches up or you run `quarry subscription retention --max-hold DURATION` with a longer one.", max(h.Limit-s.Held, 0))
		}
		problems = append(problems, Subscriptions.problem("The subscription %s is %v behind, and stores keep all history since. %s", quotedName(s), s.Held, next))
	}
	if more := len(h.Overdue) - mostNamed; more > 0 {
		problems = append(problems, Subscriptions.problem("More subscriptions are far behind: %d. `quarry subscription list` shows them.", more))
	}
	if len(h.Expired) > 0 {
		problems = append(problems, Subscriptions.problem("Subscriptions have expired, since changes that they need are gone: %d, such as %s. "+
			"`quarry subscription list` shows them. Resume each after the timestamp that its error names, if your copy has got that far. Otherwise drop it, and create it again with --contents.", len(h.Expired), quotedName(h.Expired[0])))
	}
	return problems
}

// quotedName has no backquote, since those mark the commands that an operator may paste, and a subscriber chose the name.
func quotedName(s client.NamedSubscription) string {
	return strings.ReplaceAll(strconv.Quote(s.Name), "`", `\x60`)
}
