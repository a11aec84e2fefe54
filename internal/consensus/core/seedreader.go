package core

import (
	"bufio"
	"io"

	"quarry.example/quarry/server/internal/consensus/blockfile"
	"quarry.example/quarry/server/internal/consensus/disk"
)

// ReadSeed gives read the state that Seed has put into a folder.
func ReadSeed(folder disk.Folder, read func(*bufio.Reader) error) error {
	_, err := blockfile.Load(folder, seedFile, func(r io.Reader) error {
		state, err := blockfile.NewReader(r, new(snapshotHeader))
		if err != nil {
			return err
		}
		return read(bufio.NewReader(state))
	})
	return err
}
