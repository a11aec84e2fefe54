//go:build race

package spoil

// Enabled says that this build spoils memory.
const Enabled = true
