package topology

import (
	"slices"
	"time"
)

// A client that has lost every replica asks a guide after half to all of firstSearch, and then ever more seldom. Most often the
// replicas are only down, and the guides have thousands of clients.
const firstSearch, longestSearch = 4 * time.Second, 30 * time.Second

// Guide is a server that may know where the replicas have gone.
type Guide struct {
	Address   string
	IsGateway bool
}

// search finds replicas that have all moved while the client was cut off.
type search struct {
	// guides are from the last replica that served.
	guides []Guide
	// askAt is zero unless the client is lost, and asked counts the guides that it has asked since.
	askAt time.Time
	asked int
}

func (s *State) noteGuides(feedServers, gateways []string) {
	s.search.guides = s.search.guides[:0]
	for i, address := range slices.Concat(feedServers, gateways) {
		s.search.guides = append(s.search.guides, Guide{address, i >= len(feedServers)})
	}
}

func (s *State) lost() bool {
	return !slices.ContainsFunc(s.paths, func(p *path) bool { return p.Gateway == "" && p.trouble() == nil })
}

// Members returns the addresses of the members that replicas have named.
func (s *State) Members() (addresses []string) {
	for _, p := range s.paths {
		if p.listed {
			addresses = append(addresses, p.Address)
		}
	}
	return addresses
}

// Hint has some addresses tried in place of the last, for as long as no replica serves the client.
func (s *State) Hint(addresses []string) {
	if s.config.OnlyEndpoints || s.config.ClusterID == 0 {
		return
	}
	s.dropHints()
	for _, address := range addresses {
		s.add(Way{Address: address}).hinted = true
	}
}

func (s *State) dropHints() {
	for _, p := range s.paths {
		p.hinted = false
	}
}

// searchOn begins a Step. It returns the guide to ask now, if any.
func (s *State) searchOn(now time.Time) (ask Guide) {
	f := &s.search
	switch {
	case !s.lost():
		f.askAt, f.asked = time.Time{}, 0
		s.dropHints()
		return ask
	case len(f.guides) == 0 || now.Before(f.askAt):
		return ask
	case !f.askAt.IsZero():
		ask = f.guides[(s.config.Seed+uint64(f.asked))%uint64(len(f.guides))]
		f.asked++
	}
	f.askAt = now.Add(backoff(firstSearch, longestSearch, f.asked, s.random.Float64()))
	return ask
}
