package budget

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quarry.example/quarry/internal/fairshare"
)

const (
	// connectionBytes is about what an idle connection's goroutines and buffers take.
	connectionBytes = 24 << 10
	// writerOpenBytes is how much a writer's connection may take for calls before it counts as a reader's.
	// That has room for as many writes as can be open. Once writers together take as much as readers may, it is crowdedWriterBytes.
	writerOpenBytes, crowdedWriterBytes = 20 << 20, 256 << 10
	// evictionSample is how many connections are compared to choose one to close.
	evictionSample = 16
	// crowdedAccepts is how many connections a second are accepted while each costs another its place.
	// Those that were closed come straight back, and their handshakes would take every core.
	crowdedAccepts = 1000
)

// Client is one connection's account.
type Client struct {
	budget     *Budget
	disconnect context.CancelFunc

	// The rest is guarded by the budget's lock.
	queues [2]queue
	// in is the budget's set of readers or of writers, or nil once the client has left.
	in                                   *map[*Client]struct{}
	openBytes, requestBytes, answerBytes int
	// tenant is 0 for any other caller.
	tenant fairshare.Claimant
	// inParty says that its party counts it.
	party   *party
	inParty bool
	// moved is when the client last made progress with the memory that it holds.
	moved time.Time
}

type clientKey struct{}

// ClientOf returns the client whose Join returned ctx or a parent of it, or nil.
func ClientOf(ctx context.Context) *Client {
	c, _ := ctx.Value(clientKey{}).(*Client)
	return c
}

// Join opens the account of a connection that has just been accepted, and closes another if there
// is no room. The context that it returns ends when the connection must be closed. Call leave once
// it has been.
func (b *Budget) Join(ctx context.Context) (_ context.Context, leave func()) {
	ctx, disconnect := context.WithCancel(ctx)
	c := &Client{budget: b, disconnect: disconnect, in: &b.readers}
	now := time.Now()
	for i := range c.queues {
		c.queues[i] = queue{client: c, lane: &b.lanes[i], credit: firstCredit, creditAt: now}
	}

	b.mu.Lock()
	c.joinParty(b.partyOf(0))
	if len(b.readers)+len(b.writers) >= b.limits.Connections {
		// Writers may take three quarters of the places, so that a leak among them shuts nobody out.
		if len(b.readers) > b.limits.Connections/4 {
			b.makeRoom(mostBurdensome(b.readers, nil), now)
		} else {
			b.makeRoom(mostBurdensome(b.writers, nil), now)
		}
	}
	b.readers[c] = struct{}{}
	c.grow(connectionBytes, now)
	crowded := now.Before(b.crowdedUntil)
	b.unlock()

	if crowded {
		_ = b.accepts.Wait(ctx) // It fails only if the connection is to be closed.
	}
	return context.WithValue(ctx, clientKey{}, c), func() {
		disconnect()
		b.mu.Lock()
		defer b.unlock()
		c.leave()
		c.leaveParty()
	}
}

// Claim says whose the connection is, and so whose share its jobs take. When room must be made, a tenant's connections count together.
func (c *Client) Claim(claimant fairshare.Claimant) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	if c.joinParty(c.budget.partyOf(claimant)); claimant.IsTenant() {
		c.tenant = claimant
	}
}

// Writes marks the connection as a store's or a gateway's, which is not closed to make room for readers.
func (c *Client) Writes() {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.in == &b.readers && c.fitsWriters() {
		c.moveTo(&b.writers)
	}
}

func (c *Client) fitsWriters() bool {
	return c.openBytes <= crowdedWriterBytes || c.openBytes <= writerOpenBytes && c.budget.writerBytes <= c.budget.limits.OpenBytes
}

// Exempt takes the connection off the budget, so that it is never closed. It is for a replica's.
func (c *Client) Exempt() {
	c.budget.mu.Lock()
	defer c.budget.unlock()
	c.leave()
}

// Grow adds to the memory that the connection and its open calls take, or takes from it.
func (c *Client) Grow(bytes int) {
	c.budget.mu.Lock()
	defer c.budget.unlock()
	c.grow(bytes, time.Now())
}

func (c *Client) grow(bytes int, now time.Time) {
	b := c.budget
	if c.in == &b.writers && !c.fitsWriters() {
		c.moveTo(&b.readers)
	}
	c.openBytes += bytes
	c.count(bytes)
	for bytes > 0 && b.openBytes > b.limits.OpenBytes && c.in == &b.readers {
		b.makeRoom(mostBurdensome(b.readers, c), now)
	}
}

// count adds to the total of the set that the client is in.
func (c *Client) count(bytes int) {
	switch b := c.budget; c.in {
	case &b.readers:
		b.openBytes += bytes
	case &b.writers:
		b.writerBytes += bytes
	}
}

func (c *Client) moveTo(set *map[*Client]struct{}) {
	c.count(-c.openBytes)
	delete(*c.in, c)
	c.in = set
	if set != nil {
		(*set)[c] = struct{}{}
	}
	c.count(c.openBytes)
}

// leave also writes off the client's answers, since gRPC drops a closed connection's without a word.
func (c *Client) leave() {
	if c.in != nil {
		c.owe(-c.answerBytes)
		c.moveTo(nil)
	}
}

func (b *Budget) evict(c *Client) {
	b.stats.Evictions++
	c.disconnect()
	c.leave()
}

func (b *Budget) makeRoom(c *Client, now time.Time) {
	b.crowdedUntil = now.Add(time.Second)
	b.evict(c)
}

// mostBurdensome compares a sample of clients with worst, which may be nil.
func mostBurdensome(clients map[*Client]struct{}, worst *Client) *Client {
	sample := make([]*Client, 0, evictionSample+1)
	if worst != nil {
		sample = append(sample, worst)
	}
	for c := range clients {
		if c != worst {
			sample = append(sample, c)
		}
		if len(sample) == cap(sample) {
			break
		}
	}
	// A tenant gains nothing by spreading its burden over many connections.
	together := func(c *Client) (sum int) {
		for _, other := range sample {
			if other == c || c.tenant != 0 && other.tenant == c.tenant {
				sum += other.burden()
			}
		}
		return sum
	}
	return slices.MaxFunc(sample, func(a, b *Client) int {
		return cmp.Or(cmp.Compare(together(a), together(b)), cmp.Compare(a.burden(), b.burden()))
	})
}

// burden is the client's memory, counted many times over if it is also asking for more than it gets.
func (c *Client) burden() int {
	if len(c.queues[large].jobs) > 0 || c.answerBytes > 0 || c.queues[small].credit < 0 {
		return 16 * c.openBytes
	}
	return c.openBytes
}
