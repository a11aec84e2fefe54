package feeds

// SubscriptionOwner returns the owner of a named subscription, if there is one of that name.
func (t *Table) SubscriptionOwner(name string) (owner string, exists bool) {
	s, exists := t.subscriptions.Get(name)
	return s.GetOwner(), exists
}
