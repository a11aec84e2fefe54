//go:build linux

// Command syncs times three logs' syncs on one disk, beside each thing that a replica does to its other files.
//
//	go run ./experiments/syncs FOLDER SECONDS ROUNDS
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	replicas = 3
	// An entry of `tenfold` every 1.5 ms, and a snapshot at 100 MB a second.
	entryBytes, entryEvery = 52 << 10, 1500 * time.Microsecond
	stepBytes, stepEvery   = 512 << 10, 5 * time.Millisecond
	fileBytes              = 256 << 20
)

var noise = make([]byte, stepBytes)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// file is written round and round, or grows.
type file struct {
	*os.File
	at int64
}

func (f *file) write(bytes int, wrap bool) {
	if wrap && f.at+int64(bytes) > fileBytes {
		f.at = 0
	}
	f.at += int64(must(f.WriteAt(noise[:bytes], f.at)))
}

func (f *file) sync() { check(syscall.Fdatasync(int(f.Fd()))) }

func create(name string, bytes int64) *file {
	f := &file{File: must(os.CreateTemp(os.Args[1], name))}
	check(os.Remove(f.Name()))
	for f.at < bytes {
		f.write(16<<10, false)
	}
	f.sync()
	return f
}

type replica struct{ log, old, growing *file }

var besides = []struct {
	name  string
	every time.Duration
	step  func(r *replica)
}{
	{"nothing", time.Second, func(*replica) {}},
	{"overwriting", stepEvery, func(r *replica) { r.old.write(stepBytes, true); r.old.sync() }},
	{"growing", stepEvery, func(r *replica) { r.growing.write(stepBytes, false); r.growing.sync() }},
	{"freeing 64 KiB", time.Second, func(r *replica) { r.free(64 << 10) }},
	{"freeing 2 MiB", 4 * stepEvery, func(r *replica) { r.free(2 << 20) }},
}

func (r *replica) free(bytes int64) {
	r.growing.at = max(r.growing.at-bytes, 0)
	check(r.growing.Truncate(r.growing.at))
	r.growing.sync()
}

func repeat(until time.Time, every time.Duration, step func()) {
	for began := time.Now(); began.Before(until); began = time.Now() {
		step()
		time.Sleep(min(every-time.Since(began), time.Until(until)))
	}
}

func main() {
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	var all []*replica
	for range replicas {
		all = append(all, &replica{create("log", fileBytes), create("old", fileBytes), create("growing", 0)})
	}
	syncs := make([][]time.Duration, len(besides))
	var mu sync.Mutex
	for range must(strconv.Atoi(os.Args[3])) {
		for i, beside := range besides {
			until := time.Now().Add(time.Duration(must(strconv.Atoi(os.Args[2]))) * time.Second)
			var running sync.WaitGroup
			for _, r := range all {
				running.Go(func() { repeat(until, beside.every, func() { beside.step(r) }) })
				running.Go(func() {
					repeat(until, entryEvery, func() {
						began := time.Now()
						r.log.write(entryBytes, true)
						r.log.sync()
						took := time.Since(began)
						mu.Lock()
						defer mu.Unlock()
						syncs[i] = append(syncs[i], took)
					})
				})
			}
			running.Wait()
		}
	}
	for i, times := range syncs {
		slices.Sort(times)
		quick, _ := slices.BinarySearch(times, 15*time.Millisecond)
		ms := func(share float64) float64 { return times[int(share*float64(len(times)-1))].Seconds() * 1000 }
		fmt.Printf("beside %-15s %6d syncs, p50 %.2f, p99 %.1f, slowest %.0f ms, %d over 15 ms\n", besides[i].name, len(times), ms(0.5), ms(0.99), ms(1), len(times)-quick)
	}
}
