package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/tlsfolder"
)

func newStore(ctx context.Context, settings settings) *store {
	s := &store{
		settings: settings, events: make(chan func(), maxEvents), beatsWanted: make(chan *link, maxEvents),
		groups: map[uint64]*group{}, touched: map[*group]bool{}, links: map[uint64]*link{},
	}
	s.life, s.stop = context.WithCancelCause(ctx)
	return s
}

// start runs a store until ctx ends or it fails.
func start(ctx context.Context, settings settings) (*store, error) {
	s := newStore(ctx, settings)
	for _, step := range []func() error{s.open, s.serve} {
		if err := step(); err != nil {
			s.stop(err)
			return nil, s.wait()
		}
	}
	return s, nil
}

// wait returns once the store has stopped and let go of everything, with the cause.
func (s *store) wait() error {
	<-s.life.Done()
	if s.kit != nil {
		_ = s.kit.Wait()
	}
	s.running.Wait()
	for _, release := range slices.Backward(s.opened) {
		release()
	}
	return context.Cause(s.life)
}

func (s *store) open() (err error) {
	if s.tlsDir != "" {
		if s.tls, err = tlsfolder.Follow(s.life, s.tlsDir, slog.Default()); err != nil {
			return err
		}
	}
	if s.data, err = openData(s.dir); err != nil {
		return err
	}
	s.batch, s.opened = s.data.db.NewIndexedBatch(), append(s.opened, func() { _ = s.data.db.Close() })
	if err := s.newKit(); err != nil {
		return err
	}
	return s.loadGroups()
}

func (s *store) serve() error {
	listener, err := s.listenHTTP()
	if err != nil {
		return err
	}
	if err := s.kit.Start(); err != nil {
		return err
	}
	web := &http.Server{Handler: storehttp.Guard(s.tls, "", s.routes()), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(s.life, func() { _ = web.Close() })
	s.running.Go(func() { s.stop(web.Serve(listener)) })
	s.every(0, s.beatOnRequest)
	return nil
}

// startLoop comes once the replicas have accepted the folder.
func (s *store) startLoop(restored bool) error {
	if err := s.data.db.AllowWrites(); err != nil {
		return err
	}
	if s.batch = s.data.db.NewIndexedBatch(); restored {
		s.beUnsure()
	}
	s.running.Go(s.loop)
	return nil
}

func (s *store) listenHTTP() (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(s.life, "tcp", s.httpAt)
	if err != nil {
		return nil, err
	}
	s.opened = append(s.opened, func() { _ = listener.Close() })
	listener = s.aroundLinks(listener)
	s.labels[httpLabel] = listener.Addr().String()
	switch ip := listener.Addr().(*net.TCPAddr).IP; {
	case ip.IsUnspecified(), s.tls == nil && !ip.IsLoopback():
		return nil, errors.New("-http must be an address that other stores can dial, and on loopback without -tls")
	case s.tls != nil:
		return tls.NewListener(listener, s.tls), nil
	default:
		return listener, nil
	}
}

// room leaves out what other programs keep on the disk.
func (s *store) room() (total, available uint64, err error) {
	disk, err := vfs.Default.GetDiskUsage(s.dir)
	used := s.data.db.UsedBytes()
	if total = used + disk.AvailBytes; s.capacity != 0 {
		total = min(total, s.capacity)
	}
	return total, total - min(total, used), err
}
