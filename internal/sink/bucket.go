package sink

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/objects"
)

const (
	// objectBytes is how many bytes of lines end an object before a resolved timestamp does. They are kept in memory, to be sent again.
	objectBytes = 16 << 20
	// objectPatience bounds one try at one object.
	objectPatience = 2 * time.Minute
	// writerObject says which run writes below its path.
	writerObject = ".writer"
)

// bucket writes a folder's files as objects in S3.
//
// A write can be made to depend only on the object that it writes. So each file is an upload, which its run first names in writerObject
// by a conditional write. A later run aborts the upload that it finds there, and then replaces writerObject. A sink that was
// frozen and replaced can so neither finish the upload that it had begun, nor name another.
type bucket struct {
	// dir is root, or a part's path below it.
	root, dir    objects.Path
	subscription string
	logger       *slog.Logger
	source       Source
	id           uint64
	marked       region.Timestamp
	files        int

	// own is what this run last put in writerObject, or tried to, and version that of the last that it knows to have arrived.
	own     writerNote
	version string
	lines   bytes.Buffer
}

// writerNote is the content of writerObject.
type writerNote struct {
	Run region.Timestamp `json:"run,string"`
	// Marked is the last marker's timestamp, since readers may read and delete every file.
	Marked region.Timestamp `json:"marked,string"`
	File   string           `json:"file,omitempty"`
	Upload string           `json:"upload,omitempty"`
}

// errTakenOver is final.
var errTakenOver = errors.New("another sink has taken it over, or it has been removed")

func (b *bucket) ForPart(index int) (Destination, bool) { return b.part(index), true }

func (b *bucket) part(index int) *bucket {
	return &bucket{root: b.root, dir: b.root.Join(partName(index)), subscription: b.subscription, logger: b.logger, source: b.source}
}

func (b *bucket) retry(ctx context.Context, try func(context.Context) error) error {
	return retry(ctx, b.logger, "S3", func() error {
		ctx, cancel := context.WithTimeout(ctx, objectPatience)
		defer cancel()
		return try(ctx)
	})
}

func (b *bucket) readWriter(ctx context.Context) (found writerNote, version string, err error) {
	content, version, err := b.dir.Join(writerObject).Get(ctx)
	if err == nil && version != "" && json.Unmarshal(content, &found) != nil {
		err = backoff.Permanent(fmt.Errorf("%s is not a sink's", b.dir.Join(writerObject)))
	}
	return found, version, err
}

func (b *bucket) Check(ctx context.Context, source Source) error {
	b.source = source.byParts()
	err := b.retry(ctx, func(ctx context.Context) error {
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

// identify reads the path's ID, or gives it one. It refuses a server that ignores conditions, which would fence no sink.
func (b *bucket) identify(ctx context.Context) error {
	object := b.root.Join(idDir)
	name, version, err := object.Get(ctx)
	if err == nil && version == "" {
		name = []byte(rand.Text())
		_, err = object.Swap(ctx, "", name)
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
	return nil
}

// lastMarkers has one for each part, or 0 for a part that has had none.
func (b *bucket) lastMarkers(ctx context.Context) (markers []region.Timestamp, _ error) {
	whole, _, err := b.readWriter(ctx)
	for index := 0; err == nil && index <= len(b.source.Cuts); index++ {
		var part writerNote
		part, _, err = b.part(index).readWriter(ctx)
		markers = append(markers, max(part.Marked, whole.Marked))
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
		return backoff.Permanent(anothers(b.root.String()))
	}
	_, err = object.Swap(ctx, version, []byte(own))
	return err
}

func (b *bucket) Open(ctx context.Context, run region.Timestamp, owns func() error) error {
	return b.retry(ctx, func(ctx context.Context) error {
		if err := b.claim(ctx, 0); err != nil {
			return err
		}
		// Only what was there before owns succeeded is known to be an earlier run's.
		last, version, err := b.readWriter(ctx)
		if err != nil {
			return err
		}
		if err := owns(); err != nil {
			return backoff.Permanent(err)
		}
		if err := b.abort(ctx, last); err != nil {
			return err
		}
		b.marked, b.own, b.version = last.Marked, writerNote{Run: run, Marked: last.Marked}, version
		return b.saveWriter(ctx)
	})
}

func (b *bucket) abort(ctx context.Context, of writerNote) error {
	if of.Upload == "" || strings.Contains(of.File, "/") {
		return nil
	}
	return b.dir.Join(of.File).Abort(ctx, of.Upload)
}

func (b *bucket) saveWriter(ctx context.Context) error {
	content, _ := json.Marshal(b.own) // It has only numbers and text.
	version, err := b.dir.Join(writerObject).Swap(ctx, b.version, content)
	if err == nil {
		b.version = version
	}
	return err
}

func (b *bucket) ID() uint64               { return b.id }
func (b *bucket) Marked() region.Timestamp { return b.marked }
func (*bucket) Covers(region.Change) bool  { return true }

func (b *bucket) Write(ctx context.Context, changes []region.Change) error {
	b.source.Format.writeChanges(&b.lines, changes)
	if b.lines.Len() < objectBytes {
		return nil
	}
	return b.Sync(ctx, 0)
}

func (b *bucket) Sync(ctx context.Context, _ region.Timestamp) error {
	if b.lines.Len() == 0 {
		return nil
	}
	return b.publish(ctx, "jsonl")
}

func (b *bucket) Mark(ctx context.Context, resolved region.Timestamp) error {
	if err := NewEncoder(&b.lines).Encode(ResolvedLine(resolved)); err != nil {
		return err
	}
	b.own.Marked = resolved
	return b.publish(ctx, "resolved")
}

func (b *bucket) publish(ctx context.Context, extension string) error {
	defer b.lines.Reset()
	b.files++
	name, tried := fileName(b.own.Run, b.files, extension), false
	return b.retry(ctx, func(ctx context.Context) (err error) {
		if tried {
			err = b.settle(ctx)
		}
		if tried = true; err != nil {
			return err
		}
		upload, err := b.dir.Join(name).Begin(ctx)
		if err != nil {
			return err
		}
		b.own.File, b.own.Upload = name, upload
		if err := b.saveWriter(ctx); err != nil {
			return err
		}
		return b.dir.Join(name).Finish(ctx, upload, b.lines.Bytes())
	})
}

// settle follows a try that has failed. It ends that one's upload, which could otherwise appear late, and finds out whether the run has been replaced.
func (b *bucket) settle(ctx context.Context) error {
	if err := b.abort(ctx, b.own); err != nil {
		return err
	}
	found, version, err := b.readWriter(ctx)
	if err != nil {
		return err
	} else if found.Run != b.own.Run {
		return fmt.Errorf("%s: %w", b.dir, errTakenOver)
	}
	b.version = version
	return nil
}

func (b *bucket) Close() { b.lines = bytes.Buffer{} }
