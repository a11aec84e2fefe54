//go:build !linux

package alarm

func yieldCore() {}
