// Command logstores compares three homes for the Raft log: the shipped
// segments, Pebble and etcd's WAL. Three logs share one disk, as the replicas of
// a local cluster do. Each is given an entry a millisecond, saves whatever has
// fallen due with one sync, and is truncated as a snapshot would truncate it. An
// entry's wait runs from when it fell due.
//
//	go run . -dir /a/real/disk -mb 4 -for 60s
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

const (
	replicas = 3
	interval = time.Millisecond
	// keptBytes is the log between two snapshots of two million regions.
	keptBytes = 160 << 20
)

var (
	dir       = flag.String("dir", os.TempDir(), "where the logs go")
	megabytes = flag.Int("mb", 4, "megabytes a second to each log")
	duration  = flag.Duration("for", time.Minute, "length of each run")
	names     = flag.String("stores", "segments,pebble,etcd", "what to run, in order")
)

// store is a durable log.
type store interface {
	save(entries []*pb.Entry) error
	// truncate drops the entries up to index.
	truncate(index uint64) error
	close() error
}

var stores = map[string]func(dir string) (store, error){"segments": openSegments, "pebble": openPebble, "etcd": openEtcd}

func main() {
	flag.Parse()
	fmt.Println("store     MB/s  p50 ms  p99 ms  p99.9 ms  max ms  cores")
	for name := range strings.SplitSeq(*names, ",") {
		if err := run(name); err != nil {
			log.Fatalf("%s: %v", name, err)
		}
	}
}

func run(name string) error {
	open, ok := stores[name]
	if !ok {
		return errors.New("no such store")
	}
	root, err := os.MkdirTemp(*dir, "logstores")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	var before, after syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &before); err != nil {
		return err
	}
	var group errgroup.Group
	waits := make([][]time.Duration, replicas)
	for i := range replicas {
		group.Go(func() error {
			s, err := open(fmt.Sprintf("%s/%d", root, i))
			if err != nil {
				return err
			}
			waits[i], err = drive(s)
			return errors.Join(err, s.close())
		})
	}
	if err := errors.Join(group.Wait(), syscall.Getrusage(syscall.RUSAGE_SELF, &after)); err != nil {
		return err
	}
	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	at := func(q float64) float64 { return all[int(q*float64(len(all)-1))].Seconds() * 1000 }
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	fmt.Printf("%-9s %4d %7.2f %7.2f %9.2f %7.1f %6.2f\n", name, *megabytes, at(0.5), at(0.99), at(0.999), at(1),
		float64(cpu)/float64(*duration))
	return nil
}

func drive(s store) (waits []time.Duration, err error) {
	size := *megabytes * 1000
	noise := make([]byte, 16<<20)
	if _, err := rand.NewChaCha8([32]byte{}).Read(noise); err != nil {
		return nil, err
	}
	var truncations errgroup.Group
	truncations.SetLimit(1)
	began, total, period := time.Now(), int(*duration/interval), keptBytes/size
	due := func(i int) time.Time { return began.Add(time.Duration(i) * interval) }
	for next, truncateAt := 0, period; next < total; {
		// Go's own timers can be a millisecond late.
		if wait := time.Until(due(next)); wait > 0 {
			if err := syscall.Nanosleep(new(syscall.NsecToTimespec(int64(wait))), nil); err != nil {
				continue
			}
		}
		var entries []*pb.Entry
		for now := time.Now(); next < total && !due(next).After(now); next++ {
			entries = append(entries, &pb.Entry{Term: new(uint64(1)), Index: new(uint64(next + 1)), Data: noise[rand.IntN(len(noise)-size):][:size]})
		}
		if err := s.save(entries); err != nil {
			return nil, err
		}
		for _, e := range entries {
			waits = append(waits, time.Since(due(int(e.GetIndex()-1))))
		}
		if index := uint64(next); next >= truncateAt {
			truncateAt += period
			truncations.Go(func() error { return s.truncate(index) })
		}
	}
	return waits, truncations.Wait()
}
