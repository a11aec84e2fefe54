//go:build !linux

package slab

func makeResident(memory []byte) { touch(memory) }
