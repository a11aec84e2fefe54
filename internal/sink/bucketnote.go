package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/objects"
)

// sealObjects are written in turn, one for each note, so the one that writerObject names is never being replaced.
var sealObjects = [2]string{".seal-0", ".seal-1"}

// objectSeal is one of sealObjects, with its path, its version and when the server took it.
type objectSeal struct {
	Index    int    `json:"index"`
	Identity string `json:"identity"`
}

// readSeal also returns the object's version. Both are empty if it does not exist.
func (b *bucket) readSeal(ctx context.Context, index int) (_ objectSeal, version string, _ error) {
	object := b.dir.Join(sealObjects[index&1])
	version, written, err := object.Stat(ctx)
	if err != nil || version == "" {
		return objectSeal{}, "", err
	}
	return objectSeal{index, fmt.Sprint(object, " ", version, " ", written.Unix())}, version, nil
}

func (b *bucket) sight(ctx context.Context, wanted region.Timestamp) (found sighting, _ error) {
	err := b.retry(ctx, func() (err error) {
		found, err = b.look(ctx, wanted)
		return err
	})
	return found, err
}

// look is one try of sight. It lists the files only if it must, since those may be many.
func (b *bucket) look(ctx context.Context, wanted region.Timestamp) (sighting, error) {
	found, err := b.readNote(ctx)
	if err != nil || found.sealed || !found.copied && found.noted >= wanted {
		return found, err
	}
	names, err := b.dir.List(ctx, "0", math.MaxInt)
	found.names = slices.DeleteFunc(names, func(name string) bool { return !isFiled(name) })
	if last := lastMarkerName(found.names); err == nil && last != "" {
		var text []byte
		text, _, err = b.dir.Join(last).Get(ctx)
		found.marker = markerIn(text)
	}
	found.noted = max(found.noted, found.marker)
	return found, err
}

func (b *bucket) readNote(ctx context.Context) (sighting, error) {
	note, _, err := b.readWriter(ctx)
	found := sighting{noted: note.Marked, follows: note.Follows}
	if err != nil || note.Seal == (objectSeal{}) {
		return found, err
	}
	named, _, err := b.readSeal(ctx, note.Seal.Index)
	if found.sealed = named == note.Seal; err != nil || found.sealed {
		return found, err
	}
	other, _, err := b.readSeal(ctx, 1-note.Seal.Index)
	if err != nil {
		return found, err
	}
	found.copied = named != other // Otherwise both have been deleted.
	again, _, err := b.readWriter(ctx)
	if err == nil && again.Seal != note.Seal {
		return b.readNote(ctx) // A sink has just replaced it.
	}
	return found, err
}

// checkSeal ends the run if a copy has taken the path's place.
func (b *bucket) checkSeal(ctx context.Context) error {
	if b.own.Seal == (objectSeal{}) {
		return nil
	}
	found, _, err := b.readSeal(ctx, b.own.Seal.Index)
	if err == nil && found != b.own.Seal {
		return b.interrupted()
	}
	return err
}

func (b *bucket) interrupted() error {
	return backoff.Permanent(fmt.Errorf("%w: another sink has taken %s over, or it has been removed or put back", errInterrupted, b.dir))
}

func (b *bucket) goOnFrom(ctx context.Context, found sighting, reach region.Timestamp) error {
	if b.marked = reach; found.sealed {
		return nil
	}
	return b.note(ctx, reach)
}

func (*bucket) vouching() string { return sealObjects[0] + " and " + sealObjects[1] }

// note writes a new seal, and then names it. The two are tried apart, since a try that has failed may have named it.
func (b *bucket) note(ctx context.Context, resolved region.Timestamp) error {
	var seal objectSeal
	err := b.write(ctx, func() (err error) {
		seal, err = b.newSeal(ctx)
		return err
	})
	if err != nil {
		return err
	}
	b.own.Marked, b.own.Seal, b.own.Follows = resolved, seal, fileStem(b.own.Run, b.files)
	return b.write(ctx, func() error { return b.saveWriter(ctx) })
}

// newSeal replaces only a version that was there while the path was this run's, and so none of a successor's.
func (b *bucket) newSeal(ctx context.Context) (objectSeal, error) {
	index := 1 - b.own.Seal.Index&1
	_, last, err := b.readSeal(ctx, index)
	if err = cmp.Or(err, b.checkWriter(ctx)); err != nil {
		return objectSeal{}, err
	}
	written, err := b.dir.Join(sealObjects[index]).Swap(ctx, last, []byte(rand.Text()))
	if err != nil {
		return objectSeal{}, err
	}
	seal, found, err := b.readSeal(ctx, index)
	if err == nil && found != written {
		err = objects.ErrChanged
	}
	return seal, err
}
