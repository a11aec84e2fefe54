package state

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
)

// TickPeriod is how much uptime a Tick adds.
const TickPeriod = rules.TickPeriod

// Uptime returns the sum of the periods in the log, in milliseconds.
func (m *Machine) Uptime() int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.Uptime
}

// Stores returns, in order, up to limit of the stores whose ID is above afterID and whose record
// changed after the position changedAfter, and whether there are more. At position 0 it leaves out those that have been removed.
func (m *Machine) Stores(afterID, changedAfter uint64, limit int) (page []*quarryv1.Store, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.stores.Page(afterID, changedAfter, false, limit)
}

// ListStores is Stores for every record, whenever it changed.
func (m *Machine) ListStores(afterID uint64, withRemoved bool, limit int) (page []*quarryv1.Store, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.stores.Page(afterID, 0, withRemoved, limit)
}

// StoreCount returns how many stores are registered.
func (m *Machine) StoreCount() int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.stores.Count()
}

// CheckVacant says why a store may hold keys, as far as its own word goes.
func (m *Machine) CheckVacant(store uint64) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.registry.CheckVacant(store)
}

// Orders returns, in order, up to limit of the pending orders whose ID is above after, and whether there are more.
func (m *Machine) Orders(after uint64, limit int) (page []*quarryv1.Order, more bool) {
	m.mu.RLock()
	finish := m.orders.Page(after, limit)
	m.mu.RUnlock()
	return finish()
}

// EndedOrders is Orders for the last that ended, by their end numbers.
func (m *Machine) EndedOrders(after uint64, limit int) (page []*quarryv1.Order, more bool) {
	m.mu.RLock()
	finish := m.orders.Ended(after, limit)
	m.mu.RUnlock()
	return finish()
}

// Placement returns the placement rules and the planners' settings, whose contents must not be changed.
func (m *Machine) Placement() *quarryv1.GetPlacementResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.planning.Placement()
}

// Planners returns those that are alive, and the last plan, which must not be changed.
func (m *Machine) Planners() *quarryv1.ListPlannersResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.planning.Planners()
}

// FeedServers returns the feed servers in order of address. The records must not be changed.
func (m *Machine) FeedServers() []*quarryv1.FeedServer {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.Servers()
}

// FeedDirectory returns the feed servers with the state of their leases, and the shards. Its keys must not be changed.
func (m *Machine) FeedDirectory() *quarryv1.ListFeedServersResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	directory := m.feeds.Directory()
	if m.Version() >= Version9 {
		directory.AmbiguousAfter = uint64(m.feeds.AmbiguousAfter())
	}
	return directory
}

// Subscriptions returns, in order, up to limit of the subscriptions whose names sort after the given one, and whether
// there are more. Their keys must not be changed.
func (m *Machine) Subscriptions(after string, limit int, nowMillis int64) (page []*quarryv1.Subscription, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.Subscriptions(after, limit, nowMillis, false)
}

// ExpiredSubscriptions is Subscriptions for those whose history is gone.
func (m *Machine) ExpiredSubscriptions(after string, limit int, nowMillis int64) (page []*quarryv1.Subscription, more bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.Subscriptions(after, limit, nowMillis, true)
}

// SubscriptionRange returns the keys of a named subscription, which must not be changed, or nil if there is none.
func (m *Machine) SubscriptionRange(name string) (*quarryv1.KeyRange, []*quarryv1.KeyRange) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.SubscriptionRange(name)
}

// SubscriptionOwner returns the owner of a named subscription, if there is one of that name.
func (m *Machine) SubscriptionOwner(name string) (owner string, exists bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.SubscriptionOwner(name)
}

// Retention returns the retention point, and the least history that is kept, in milliseconds.
func (m *Machine) Retention() (point region.Timestamp, windowMillis int64) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.feeds.Retention, m.feeds.Window
}

// DescribeRetention returns the retention point and its limits, as of one log position.
func (m *Machine) DescribeRetention() *quarryv1.GetRetentionResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	answer := m.feeds.DescribeRetention(m.stores.InheritExpiry)
	answer.RestoredFrom, answer.AheadUntil = m.ancestors, uint64(m.counters.Ahead.Until)
	if m.registry.FeedsExpiredUntil() > m.feeds.Retention {
		answer.DoubtfulUntil = max(answer.GetDoubtfulUntil(), uint64(m.registry.FeedsExpiredUntil()))
	}
	return answer
}

// Recovery names the last forced recovery that the state has allowed for, or is 0. Names have no order.
func (m *Machine) Recovery() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.counters.Recovery
}
