//go:build !linux

package changelog

func beginWriteback(uintptr) {}
