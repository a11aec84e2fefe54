package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// Ports are drawn from below the ephemeral ranges of Linux and macOS. One inside those could be taken by an
// outgoing connection while its process is being restarted. Earlier releases drew from 10000 to 16383, so a
// cluster that is restored from one of their backups finds no stranger at its old addresses.
const (
	lowestPort = 26500
	portCount  = 6200
	portTries  = 1000
)

// addressBook hands out loopback addresses by name. It is kept on disk, because the replicas
// remember each other's addresses across a restart of the whole cluster.
type addressBook struct {
	path, host string
	addresses  map[string]string
	// holds are UDP sockets on the same ports. They keep other local clusters from picking a port
	// whose process is not listening just then.
	holds []net.PacketConn
}

func openAddressBook(path, host string) (*addressBook, error) {
	book := &addressBook{path: path, host: host, addresses: map[string]string{}}
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return book, nil
	}
	if err == nil {
		err = json.Unmarshal(saved, &book.addresses)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return book, nil
}

// reserve returns the address that name had before, or else the preferred port if it is free, or
// else any free one.
func (b *addressBook) reserve(name string, preferred int) (string, error) {
	if address, known := b.addresses[name]; known {
		if err := b.hold(address); err != nil {
			return "", fmt.Errorf("%s needs its earlier address again; is this cluster already running? %w", name, err)
		}
		return address, nil
	}
	port := preferred
	for range portTries {
		if address := net.JoinHostPort(b.host, strconv.Itoa(port)); port != 0 && b.hold(address) == nil {
			b.addresses[name] = address
			return address, b.save()
		}
		port = lowestPort + rand.IntN(portCount)
	}
	return "", fmt.Errorf("found no free port on %s", b.host)
}

func (b *addressBook) hold(address string) error {
	hold, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, hold.Close())
	}
	b.holds = append(b.holds, hold)
	return listener.Close()
}

func (b *addressBook) save() error {
	text, err := json.MarshalIndent(b.addresses, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(b.path, text, 0o600)
}

func (b *addressBook) close() {
	for _, hold := range b.holds {
		hold.Close()
	}
}
