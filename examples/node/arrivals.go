package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// keptFor is how long a parcel that was cut short or refused waits for the next try.
const keptFor = 10 * time.Minute

// arrivals has what has come of parcels, by name, so that a giver can go on where it was cut off.
type arrivals struct{ byName sync.Map }

// arrival has one writer. Others may read it meanwhile, since a giver can be back before its silent connection has been given up.
type arrival struct{ atomic.Pointer[[]byte] }

func (a *arrival) Write(p []byte) (int, error) {
	a.Store(new(append(*a.Load(), p...)))
	return len(p), nil
}

func (all *arrivals) of(name string) []byte {
	if a, found := all.byName.Load(name); found {
		return *a.(*arrival).Load()
	}
	return nil
}

// receive puts a parcel together, given the digest of the start that its giver has left out, if any. It keeps it until take succeeds.
func (all *arrivals) receive(name, after string, rest io.Reader, take func(whole []byte) error) error {
	start, found := startOf(all.of(name), after)
	if !found && after != "" {
		return errors.New("the start of the parcel is no longer kept")
	}
	a := new(arrival)
	a.Store(new(slices.Clip(start)))
	all.byName.Store(name, a)
	_, err := io.Copy(a, rest)
	if err == nil {
		err = take(*a.Load())
	}
	// The timer must not hold the bytes once another try has replaced them.
	kept := weak.Make(a)
	if forget := func() { all.byName.CompareAndDelete(name, kept.Value()) }; err == nil {
		forget()
	} else {
		time.AfterFunc(keptFor, forget)
	}
	return err
}

func digestOf(start []byte) string { return fmt.Sprintf("%d-%x", len(start), sha256.Sum256(start)) }

// startOf returns the start of a parcel that has a digest. Two tries can differ, as when history was discarded between them.
func startOf(parcel []byte, digest string) (_ []byte, found bool) {
	var length uint
	if _, err := fmt.Sscanf(digest, "%d-", &length); err != nil || length > uint(len(parcel)) || digestOf(parcel[:length]) != digest {
		return nil, false
	}
	return parcel[:length], true
}
