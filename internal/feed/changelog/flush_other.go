//go:build !linux

package changelog

func beginFlush(storage, int64, int64) {}
