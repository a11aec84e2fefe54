//go:build !linux

package packets

func read(uintptr) Count { return Count{} }
