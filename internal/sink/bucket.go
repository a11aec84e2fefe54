package sink

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/objects"
)

const (
	// objectBytes is how many bytes of lines end an object before a resolved timestamp does. They are kept in memory, to be sent again.
	objectBytes = 16 << 20
	// An object that is cut off is sent again whole. So they begin with firstObject bytes, and grow while each takes under objectBudget.
	firstObject, objectBudget = 1 << 20, 10 * time.Second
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

	// own is what this run last put in writerObject, or tried to. arrived is the last that it knows to have, with its version.
	own, arrived writerNote
	version      string
	lines        bytes.Buffer
	portion      portion
}

// writerNote is the content of writerObject.
type writerNote struct {
	Run region.Timestamp `json:"run,string"`
	// Marked is the last timestamp that was synced, since readers may read and delete every file.
	Marked region.Timestamp `json:"marked,string"`
	File   string           `json:"file,omitempty"`
	Upload string           `json:"upload,omitempty"`
	// Restored is the stamp of a Lineage.
	Restored string `json:"restored,omitempty"`
	// Step rises with each of the run's writes of it. One follows each file of changes, so a bucket that has lost a file has an earlier step.
	Step int `json:"step,omitempty"`
	// Seal is Marked's, and Follows the stem of the run's last file before that.
	Seal    objectSeal `json:"seal,omitzero"`
	Follows string     `json:"follows,omitempty"`
}

func (b *bucket) ForPart(index int) (Destination, bool) { return b.part(index), true }

func (b *bucket) part(index int) *bucket {
	return &bucket{root: b.root, dir: b.root.Join(partName(index)), subscription: b.subscription, logger: b.logger, source: b.source, id: b.id}
}

func (b *bucket) retry(ctx context.Context, try func() error) error {
	return retry(ctx, b.logger, "S3", try)
}

// readWriter refuses a note that another restored cluster has left.
func (b *bucket) readWriter(ctx context.Context) (found writerNote, version string, err error) {
	content, version, err := b.dir.Join(writerObject).Get(ctx)
	if err == nil && version != "" && json.Unmarshal(content, &found) != nil {
		err = backoff.Permanent(fmt.Errorf("%s is not a sink's", b.dir.Join(writerObject)))
	}
	return found, version, cmp.Or(err, backoff.Permanent(b.source.checkStamp(b.root.String(), found.Restored)))
}

func (b *bucket) Open(ctx context.Context, run region.Timestamp, owns func() error) error {
	b.files, b.portion = 0, portion{bytes: firstObject, most: objectBytes, budget: objectBudget}
	return b.retry(ctx, func() error {
		if err := b.checkID(ctx); err != nil {
			return err
		}
		if err := b.claim(ctx, 0); err != nil {
			return err
		}
		if err := b.keepCuts(ctx); err != nil {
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
		b.marked, b.own, b.version = last.Marked, writerNote{Run: run, Marked: last.Marked, Seal: last.Seal, Follows: last.Follows, Restored: b.source.Lineage.stamp()}, version
		return b.saveWriter(ctx)
	})
}

func (b *bucket) abort(ctx context.Context, of writerNote) error {
	if of.Upload == "" || strings.Contains(of.File, "/") {
		return nil
	}
	return b.dir.Join(of.File).Abort(ctx, of.Upload)
}

// checkWriter fails unless writerObject is as the run left it.
func (b *bucket) checkWriter(ctx context.Context) error {
	if _, version, err := b.dir.Join(writerObject).Get(ctx); err != nil || version != b.version {
		return cmp.Or(err, objects.ErrChanged)
	}
	return nil
}

// saveWriter reads it first, since some servers meet any condition on an object that is gone.
func (b *bucket) saveWriter(ctx context.Context) error {
	if err := b.checkWriter(ctx); err != nil {
		return err
	}
	b.own.Step++
	content, _ := json.Marshal(b.own) // It has only numbers and text.
	version, err := b.dir.Join(writerObject).Swap(ctx, b.version, content)
	if err == nil {
		b.arrived, b.version = b.own, version
	}
	return err
}

func (b *bucket) ID() uint64               { return b.id }
func (b *bucket) Marked() region.Timestamp { return b.marked }
func (*bucket) Covers(region.Change) bool  { return true }

func (b *bucket) String() string { return b.dir.String() }
func (b *bucket) left() holding  { return holding{Through: b.arrived.Marked} }

func (b *bucket) holds(ctx context.Context, _ holding) (holding, error) {
	found, err := b.sight(ctx, 0)
	return holding{Through: found.noted}, err
}

func (b *bucket) Write(ctx context.Context, changes []region.Change) (err error) {
	b.source.Format.writeChanges(&b.lines, changes)
	for err == nil && b.lines.Len() > b.portion.bytes {
		err = b.publishLines(ctx)
	}
	return err
}

// Sync ends by reading the ID, since the bucket may have been emptied just before the write.
func (b *bucket) Sync(ctx context.Context, resolved region.Timestamp) error {
	for b.lines.Len() > 0 {
		if err := b.publishLines(ctx); err != nil {
			return err
		}
	}
	if err := b.write(ctx, func() error { return cmp.Or(b.checkSeal(ctx), b.checkWriter(ctx)) }); err != nil {
		return err
	}
	if resolved > b.own.Marked {
		if err := b.note(ctx, resolved); err != nil {
			return err
		}
	}
	return b.retry(ctx, func() error { return b.checkID(ctx) })
}

func (b *bucket) Mark(ctx context.Context, resolved region.Timestamp) error {
	var line bytes.Buffer
	if err := NewEncoder(&line).Encode(ResolvedLine(resolved)); err != nil {
		return err
	}
	b.files++
	return b.write(ctx, func() error {
		file, err := b.begin(ctx, "resolved")
		if err != nil {
			return err
		}
		return file.Finish(ctx, b.own.Upload, line.Bytes())
	})
}

// publishLines makes a file of the first portion of the lines. A try that fails shortens it.
func (b *bucket) publishLines(ctx context.Context) error {
	b.files++
	return b.write(ctx, func() error {
		file, err := b.begin(ctx, "jsonl")
		if err != nil {
			return err
		}
		lines, began := firstLines(b.lines.Bytes(), b.portion.bytes), time.Now()
		if err := file.Finish(ctx, b.own.Upload, lines); err != nil {
			return b.portion.failed(nil, len(lines), time.Since(began), err)
		}
		took := time.Since(began)
		b.own.File, b.own.Upload = "", ""
		if err := b.saveWriter(ctx); err != nil {
			return err
		}
		if b.lines.Next(len(lines)); b.lines.Len() > 0 {
			b.portion.taken(took)
		}
		return nil
	})
}

// firstLines returns whole lines, up to the one that reaches the given length.
func firstLines(lines []byte, length int) []byte {
	if length >= len(lines) {
		return lines
	}
	return lines[:length+bytes.IndexByte(lines[length:], '\n')+1]
}

// begin starts the upload of the run's present file, and names it in writerObject.
func (b *bucket) begin(ctx context.Context, extension string) (objects.Path, error) {
	name := fileName(b.own.Run, b.files, extension)
	file := b.dir.Join(name)
	if err := b.checkSeal(ctx); err != nil {
		return file, err
	}
	upload, err := file.Begin(ctx)
	if err != nil {
		return file, err
	}
	b.own.File, b.own.Upload = name, upload
	return file, b.saveWriter(ctx)
}

// write calls try until it succeeds, and settles each failure first.
func (b *bucket) write(ctx context.Context, try func() error) error {
	tried := false
	return b.retry(ctx, func() error {
		if tried {
			if err := b.settle(ctx); err != nil {
				return err
			}
		}
		tried = true
		return try()
	})
}

// settle follows a try that has failed. It ends that one's upload, which could otherwise appear late.
// It ends the run unless the bucket is as that left it. The next finds out why.
func (b *bucket) settle(ctx context.Context) error {
	if err := b.abort(ctx, b.own); err != nil {
		return err
	}
	found, version, err := b.readWriter(ctx)
	if err != nil {
		return err
	} else if found.Run != b.own.Run || found.Step < b.arrived.Step {
		return b.interrupted()
	}
	b.version = version
	return nil
}

func (b *bucket) Close() { b.lines = bytes.Buffer{} }
