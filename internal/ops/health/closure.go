package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quarry.example/quarry/client"
	"quarry.example/quarry/server/internal/replica/state/counters"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

// KeepFeedsAdvice follows the command that names a restored cluster's stores.
const KeepFeedsAdvice = "Every feed then expires unless you add --keep-feeds, which states that each store is on its newest folder and was never given up."

// NamingCommand returns the command that names a closed cluster's stores, and gives none up.
func NamingCommand(n client.Naming) string {
	command := "quarry survey --stores " + StoreList(n.Stores)
	if n.KeepFeeds {
		command += " --keep-feeds"
	}
	if n.AcceptOldFolders {
		command += " --accept-old-folders"
	}
	return command
}

// ClosureAdvice says what a closed cluster waits for, and names the next command.
func ClosureAdvice(c *client.Closure, registered []client.Store) string {
	const closed = "The cluster was restored, and is closed"
	var known, silent []uint64
	for _, s := range registered {
		if slices.Contains(c.Gone, s.ID) {
			continue
		}
		if known = append(known, s.ID); s.Awaited {
			silent = append(silent, s.ID)
		}
	}
	const premise = " First stop the old cluster for good, and see that each store is on its newest folder, since an older one may pass unnoticed."
	naming, feeds := NamingCommand(client.Naming{Stores: known, KeepFeeds: c.KeepFeeds, AcceptOldFolders: c.AcceptOldFolders}), " "+KeepFeedsAdvice
	if c.KeepFeeds {
		feeds = ""
	}
	switch {
	case c.Vouched:
		return closed + " while a replica of the old one may be answering. Stop those for good, and run `quarry survey`, which opens it or says where they are."
	case c.AheadStore != 0:
		return fmt.Sprintf(closed+": %s.", stores.AheadAdvice(c.AheadStore, counters.Floors{ID: c.AheadFloors.RegionID, Timestamp: c.AheadFloors.Timestamp}))
	case len(c.Rivals) == 2:
		return fmt.Sprintf(closed+", since stores %d and %d have gone on apart, each in a cluster that gave the other up. Name only the stores of the side that is to stay, and add --yes.", c.Rivals[0], c.Rivals[1])
	case c.Named == 0 && len(silent) > 0:
		return fmt.Sprintf(closed+". These stores have yet to register: %s. Restart them, and then name every store that is left: `%s`."+premise+"%s", StoreList(silent), naming, feeds)
	case c.Named == 0 && len(known) == 0:
		return closed + ". It knows of no store. Start your stores, and `quarry status` then gives the command that names them."
	case c.Named == 0:
		return fmt.Sprintf(closed+". Name every store that is left, with any that have yet to start: `%s`."+premise+"%s", naming, feeds)
	case len(c.Omitted) > 0:
		return fmt.Sprintf(closed+", since these stores have not been named: %s. Whatever only they hold would be lost. Start them and run `%s`, or if they are gone for good, name the others again with --yes.", StoreList(c.Omitted), naming)
	case len(c.Awaited) > 0 && c.Claims && !c.AcceptOldFolders:
		return fmt.Sprintf(closed+" until these stores have registered: %s. Restart them on their newest folders. If only an older folder is left, which a store's log then says, "+
			"name the stores again with --accept-old-folders, and lose what it lacks. If none is left, run `quarry store remove %d --give-up-keys`.", StoreList(c.Awaited), c.Awaited[0])
	case len(c.Awaited) > 0:
		return fmt.Sprintf(closed+" until these stores have registered: %s. Restart them, or if one is gone for good, run `quarry store remove %d --give-up-keys`.", StoreList(c.Awaited), c.Awaited[0])
	default:
		return closed + " until a survey has found out who owns what: run `quarry survey`."
	}
}

func (seen Observation) closureProblem() Problem {
	registered := make([]client.Store, len(seen.Stores))
	for i, s := range seen.Stores {
		registered[i] = s.Store
	}
	return Problem{Part: Stores, Text: ClosureAdvice(seen.Closure, registered)}
}

// StoreList writes rising IDs as the flag --stores takes them, such as 1-3,7.
func StoreList(ids []uint64) string {
	var runs []string
	for start, end := 0, 1; start < len(ids); start, end = end, end+1 {
		for end < len(ids) && ids[end] == ids[end-1]+1 {
			end++
		}
		if run := fmt.Sprint(ids[start]); end-start == 1 {
			runs = append(runs, run)
		} else {
			runs = append(runs, fmt.Sprint(run, "-", ids[end-1]))
		}
	}
	return cmp.Or(strings.Join(runs, ","), "IDS")
}
