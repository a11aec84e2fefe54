//go:build !linux

package consensus

import "errors"

// CheckMemoDir refuses every folder, since only Linux says which are in memory.
func CheckMemoDir(string) error { return errors.New("memos are kept on Linux only") }
