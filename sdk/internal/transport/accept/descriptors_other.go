//go:build !unix

package accept

// Descriptors returns how many the process may count on.
func Descriptors() int { return mostDescriptors }
