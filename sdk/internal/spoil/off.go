//go:build !race && !spoil

package spoil

// Enabled says that this build spoils memory.
const Enabled = false
