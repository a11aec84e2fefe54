package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quarry.example/quarry/client"
	"quarry.example/quarry/storefeed"
	"quarry.example/quarry/storehttp"
	"quarry.example/quarry/tlsfolder"
)

func newStore(ctx context.Context, settings settings) *store {
	s := &store{
		settings: settings, events: make(chan func(), maxEvents), requests: make(chan *request, maxEvents),
		groups: map[uint64]*group{}, touched: map[*group]bool{}, links: map[uint64]*link{},
		refusals: refusals{regions: map[uint64]refusal{}},
	}
	s.life, s.stop = context.WithCancelCause(ctx)
	return s
}

// start runs a store until ctx ends or it fails.
func start(ctx context.Context, settings settings) (*store, error) {
	s := newStore(ctx, settings)
	for _, step := range []func() error{s.open, s.connect, s.serve} {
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
	s.running.Wait()
	for _, release := range slices.Backward(s.opened) {
		release()
	}
	return context.Cause(s.life)
}

func (s *store) open() (err error) {
	if s.data, err = openData(s.dir); err != nil {
		return err
	}
	s.feed, s.batch = storefeed.New(s.id, s.data), s.data.db.NewIndexedBatch()
	s.opened = append(s.opened, s.data.close, s.feed.Close)
	s.folder.Store = s.id
	if s.load([]byte{folderPrefix}, &s.folder); s.folder.Store != s.id {
		return fmt.Errorf("the data folder is that of store %d: start it with that ID, or give a new store an empty folder", s.folder.Store)
	}
	s.data.horizons.Store(new(s.folder.Horizons))
	s.standing.Store(new(s.folder.Standing))
	return s.loadGroups()
}

func (s *store) connect() (err error) {
	if s.tlsDir != "" {
		if s.tls, err = tlsfolder.Follow(s.life, s.tlsDir, slog.Default()); err != nil {
			return err
		}
	}
	if s.cluster, err = client.New(client.Config{Endpoints: strings.Split(s.endpoints, ","), TLS: s.tls}); err != nil {
		return err
	}
	s.reporter = s.cluster.NewReporter(client.ReporterConfig{OnAnswers: s.refusals.note})
	s.opened = append(s.opened, s.cluster.Close, s.reporter.Close)
	// Either call also tells the client its cluster's ID.
	if s.folder.Cluster == 0 {
		return s.cluster.CheckEmptyFolder(s.life, s.id)
	}
	_, err = s.cluster.Closure(s.life)
	return err
}

func (s *store) serve() error {
	listener, err := s.listenHTTP()
	if err != nil {
		return err
	}
	feeds := storefeed.NewServer(s.cluster.ClusterID())
	address, err := feeds.Listen(s.life, storefeed.ListenConfig{Address: s.listen, TLS: s.tls})
	if err != nil {
		return err
	}
	if err := s.register(address); err != nil {
		return err
	}
	s.running.Go(s.loop)
	if err := s.cluster.AdoptPlan(s.life, s.id, holder{s}); err != nil {
		return err
	}
	feeds.Add(s.feed)
	web := &http.Server{Handler: storehttp.Guard(s.tls, "", s.routes()), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(s.life, func() { _ = web.Close() })
	s.running.Go(func() { s.stop(web.Serve(listener)) })
	s.running.Go(s.stamp)
	s.every(time.Second, s.measure)
	s.every(time.Second, s.count)
	s.every(time.Second, s.sweep)
	s.every(time.Second, s.noteAbsentees)
	s.every(s.discardEvery, s.discard)
	s.every(10*time.Second, s.heartbeat)
	s.every(0, s.reportAgain)
	s.running.Go(func() {
		s.stop(s.cluster.RunStore(s.life, client.StoreConfig{
			ID: s.id, Capacity: s.room, Obey: s.obey, SwapsPeers: true, Holder: holder{s}, Vacant: s.isVacant, Meter: &s.meter, Regions: s.regions, Keys: s.keys,
		}))
	})
	return nil
}

func (s *store) listenHTTP() (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(s.life, "tcp", s.httpAt)
	if err != nil {
		return nil, err
	}
	s.opened = append(s.opened, func() { _ = listener.Close() })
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

// register fences the store's last process. It fails if the folder has forgotten anything that the store has shown.
func (s *store) register(address string) (err error) {
	f := &s.folder
	found := client.Folder{ClusterID: f.Cluster, Mark: f.Mark, Replicated: true, Roll: s.get([]byte{rollPrefix}), Departures: f.Departures}
	f.Mark.Registration, err = s.cluster.RegisterFolder(s.life,
		client.Store{ID: s.id, Address: address, Labels: s.labels, HighestTimestamp: f.Bound, HighestRegionID: f.RegionID, InheritsExpiry: true}, found)
	f.Departures = found.DeparturesAfter(s.cluster.ClusterID(), f.Mark.Registration)
	if f.Cluster != 0 && f.Cluster != s.cluster.ClusterID() {
		f.Earlier = append(f.Earlier, f.Cluster)
		s.beUnsure()
	}
	f.Cluster, s.mustSync = s.cluster.ClusterID(), true
	if err != nil || !s.first {
		return err
	}
	return s.cluster.ClaimFirst(s.life, s.id)
}

// room leaves out what other programs keep on the disk.
func (s *store) room() (total, available uint64, err error) {
	disk, err := vfs.Default.GetDiskUsage(s.dir)
	used := s.data.db.Metrics().DiskSpaceUsage()
	if total = used + disk.AvailBytes; s.capacity != 0 {
		total = min(total, s.capacity)
	}
	return total, total - min(total, used), err
}
