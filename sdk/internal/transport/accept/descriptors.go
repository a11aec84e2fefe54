package accept

// mostDescriptors is more than most processes open, and takes half a MiB of the kernel's memory.
const mostDescriptors = 1 << 16

// MaxConnections returns how many connections a server may accept, leaving descriptors for its files
// and for those that it dials.
func MaxConnections() int {
	const reserved = 512
	descriptors := Descriptors()
	return descriptors - min(reserved, descriptors/2)
}
