package feeds

// ForgetServers follows a restore. The backup's feed servers are another cluster's until they register here. Their shards
// stay, as after a dismissal, so that history is kept for whoever takes them over.
func (t *Table) ForgetServers() {
	clear(t.servers)
	clear(t.serversRenewed)
	clear(t.shards.leases)
	clear(t.missing)
}
