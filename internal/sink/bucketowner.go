package sink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/objects"
)

func (b *bucket) Check(ctx context.Context, source Source) error {
	b.source = source.byParts()
	err := b.retry(ctx, func() error {
		if err := b.identify(ctx); err != nil {
			return err
		}
		markers, err := b.lastMarkers(ctx)
		if err != nil {
			return err
		}
		owner, _, err := b.root.Join(ownerDir).Get(ctx)
		if err != nil {
			return err
		}
		if err := source.checkMarked("parts of "+b.root.String(), markers); err != nil {
			return backoff.Permanent(err)
		}
		// A new path is left for Open to claim, since this sink may yet be refused for being aimed at it.
		if len(owner) == 0 {
			err = b.checkUnwritten(ctx)
		} else {
			err = b.claim(ctx, slices.Min(markers))
		}
		if behind := source.checkCaughtUp(b.root.String(), b.id, markers, len(owner) > 0); err == nil && behind != nil {
			return backoff.Permanent(behind)
		}
		return err
	})
	b.source.After = 0 // The operator spoke only of the owner at the start.
	return err
}

// identify reads the path's ID, or gives it one. It refuses a server that ignores conditions, which would fence no sink, or meets none.
func (b *bucket) identify(ctx context.Context) error {
	object := b.root.Join(idDir)
	name, version, err := object.Get(ctx)
	if err == nil && version == "" {
		name = []byte(rand.Text())
		version, err = object.Swap(ctx, "", name)
	}
	if err != nil {
		return err
	}
	if listed, err := b.root.List(ctx, idDir, 1); err != nil {
		return err
	} else if len(listed) == 0 {
		return backoff.Permanent(fmt.Errorf("no reader could list what is written below %s, perhaps since that is an object's name too: send to another path", b.root))
	}
	b.id = destinationID(string(name))
	for _, untrue := range []string{"", "0123456789abcdef0123456789abcdef"} {
		// A server that refuses a write before reading it may reset the connection, which is not worth a warning.
		for range 5 {
			if _, err = object.Swap(ctx, untrue, name); err == nil || errors.Is(err, objects.ErrChanged) {
				break
			}
		}
		if err == nil {
			return backoff.Permanent(fmt.Errorf("the server of %s ignores If-Match or If-None-Match, so a sink that is replaced could go on writing: upgrade it", b.root))
		} else if !errors.Is(err, objects.ErrChanged) {
			return err
		}
	}
	return b.checkSwaps(ctx, name, version)
}

// checkSwaps makes a write whose condition holds. Another sink's check may give the object a new version meanwhile.
func (b *bucket) checkSwaps(ctx context.Context, name []byte, version string) error {
	object := b.root.Join(idDir)
	if _, err := object.Swap(ctx, version, name); !errors.Is(err, objects.ErrChanged) {
		return err
	}
	if _, now, err := object.Get(ctx); err != nil || now != version {
		return cmp.Or(err, objects.ErrChanged)
	}
	return backoff.Permanent(fmt.Errorf("the server of %s refuses a write whose If-Match is true, perhaps for its quotes, so no sink could write there: "+
		"upgrade it, or send to another", b.root))
}

// checkID refuses whatever else has come to be at the path since Check.
func (b *bucket) checkID(ctx context.Context) error {
	name, _, err := b.root.Join(idDir).Get(ctx)
	if err == nil && destinationID(string(name)) != b.id {
		return backoff.Permanent(replaced(b.root.String()))
	}
	return err
}

// lastMarkers has one for each part, or 0 for a part that has had none.
func (b *bucket) lastMarkers(ctx context.Context) (markers []region.Timestamp, _ error) {
	whole, err := b.look(ctx, 0)
	for index := 0; err == nil && index <= len(b.source.Cuts); index++ {
		var part sighting
		reader := b.part(index)
		part, err = reader.look(ctx, 0)
		b.source.excused = reader.source.excused
		markers = append(markers, max(part.noted, whole.noted))
	}
	return markers, err
}

// checkUnwritten refuses files that have no owner, such as a copy of a folder. Their markers could hide this subscription's changes.
func (b *bucket) checkUnwritten(ctx context.Context) error {
	for _, prefix := range []string{"00", partPrefix} {
		found, err := b.root.List(ctx, prefix, 1)
		if err != nil {
			return err
		}
		// Another of a group's sinks may have begun meanwhile, which the next try sees.
		if owner, _, err := b.root.Join(ownerDir).Get(ctx); err != nil || len(owner) > 0 {
			return cmp.Or(err, objects.ErrChanged)
		} else if len(found) > 0 {
			return backoff.Permanent(fmt.Errorf("%s has %q, and does not say which subscription wrote that: send to a new path", b.root, found[0]))
		}
	}
	return nil
}

// claim refuses another subscription's path, and makes any other this one's.
func (b *bucket) claim(ctx context.Context, marked region.Timestamp) error {
	object, own := b.root.Join(ownerDir), ownerEntry(b.subscription, b.source)
	owner, version, err := object.Get(ctx)
	switch {
	case err != nil || string(owner) == own:
		return err
	case version != "" && !b.source.mayReplace(string(owner), b.subscription, marked):
		flags, _, _ := b.root.Join(cutsName).Get(ctx) // Without it, the refusal only says less.
		return backoff.Permanent(anothersParts(b.root.String(), flags))
	}
	_, err = object.Swap(ctx, version, []byte(own))
	return err
}
