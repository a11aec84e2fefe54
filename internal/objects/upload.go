package objects

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // See putPart.
	"encoding/base64"
	"errors"
	"io"
	"os"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// S3 takes no shorter part but the last, and no more parts.
	leastPart, mostParts = 5 << 20, 10_000
	// partRounds is how often a part gets all the Config's tries, if its connections break.
	partRounds = 5
	// abortWait is how long a Put that has failed spends on removing its parts.
	abortWait = 5 * time.Second
)

// Put writes an object of any length, whole or not at all. It sends the shortest parts that it can, since one that is cut off is sent again.
func (p Path) Put(ctx context.Context, content *io.SectionReader) error {
	upload, err := p.core.NewMultipartUpload(ctx, p.bucket, p.name, minio.PutObjectOptions{})
	if err != nil {
		return p.explain(err)
	}
	if err = p.putParts(ctx, upload, content); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWait)
		defer cancel()
		_ = p.Abort(ctx, upload) // No reader sees the parts.
	}
	return err
}

func (p Path) putParts(ctx context.Context, upload string, content *io.SectionReader) error {
	var parts []minio.CompletePart
	buffer := make([]byte, min(max(leastPart, content.Size()/mostParts+1), content.Size()))
	for at := int64(0); at < content.Size() || len(parts) == 0; at += int64(len(buffer)) {
		buffer = buffer[:min(int64(len(buffer)), content.Size()-at)]
		if _, err := io.ReadFull(content, buffer); err != nil {
			return err
		}
		part, err := p.putPart(ctx, upload, len(parts)+1, buffer)
		for round := 1; round < partRounds && err != nil && !errors.Is(err, ErrRefused) && !errors.Is(err, os.ErrDeadlineExceeded); round++ {
			part, err = p.putPart(ctx, upload, len(parts)+1, buffer)
		}
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	return p.complete(ctx, upload, parts...)
}

func (p Path) putPart(ctx context.Context, upload string, number int, content []byte) (minio.CompletePart, error) {
	sum := md5.Sum(content) //nolint:gosec // It is S3's check against damage.
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
	part, err := p.core.PutObjectPart(ctx, p.bucket, p.name, upload, number, bytes.NewReader(content), int64(len(content)), options)
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}, p.explain(err)
}

func (p Path) complete(ctx context.Context, upload string, parts ...minio.CompletePart) error {
	_, err := p.core.CompleteMultipartUpload(ctx, p.bucket, p.name, upload, parts, minio.PutObjectOptions{})
	return p.explain(err)
}

// Begin starts an upload of lines. The object appears only at Finish, which fails once anyone has called Abort.
func (p Path) Begin(ctx context.Context) (upload string, err error) {
	upload, err = p.core.NewMultipartUpload(ctx, p.bucket, p.name, minio.PutObjectOptions{ContentType: "application/x-ndjson"})
	return upload, p.explain(err)
}

// Finish gives an upload its content, and makes the object appear.
func (p Path) Finish(ctx context.Context, upload string, content []byte) error {
	part, err := p.putPart(ctx, upload, 1, content)
	if err != nil {
		return err
	}
	return p.complete(ctx, upload, part)
}

// Abort succeeds if the upload has ended already too.
func (p Path) Abort(ctx context.Context, upload string) error {
	if err := p.core.AbortMultipartUpload(ctx, p.bucket, p.name, upload); minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
		return p.explain(err)
	}
	return nil
}
