// Package objects reaches a path in an S3 bucket.
//
// It sends requests only to the endpoint that it is given, and never searches for credentials on the network.
package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

var (
	// ErrChanged means that the condition of a write did not hold.
	ErrChanged = errors.New("another has written the object")
	// ErrRefused matches every answer that another try would get too.
	ErrRefused = errors.New("refused")
	// ErrDenied is ErrRefused for lack of a right. Amazon gives it for a missing object too, to whoever may not list the bucket.
	ErrDenied = fmt.Errorf("%w", ErrRefused)

	errURL = errors.New("give s3://BUCKET/PATH, with ?endpoint=https://HOST:PORT unless it is Amazon's, and perhaps &region=NAME")
)

// statusCutOff is how a MinIO that is stopping, or a proxy, answers a request that is under way.
const statusCutOff = 499

// IsURL says whether text is meant for this package.
func IsURL(text string) bool {
	return strings.HasPrefix(strings.ToLower(strings.TrimSpace(text)), "s3://")
}

// Config says how to reach a bucket.
type Config struct {
	// Key and Secret default to AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with AWS_SESSION_TOKEN.
	Key, Secret string
	// TLS is nil for the system's authorities.
	TLS *tls.Config
	// Tries is how often a request is made before it fails. The default is ten.
	Tries int
	// Silence ends a try in which nothing has moved for that long. The default is 20 s.
	Silence time.Duration
}

// Path is an object, or the start of the names of some. It need not exist.
type Path struct {
	core         *minio.Core
	bucket, name string
	folder       bool
}

// Open makes no request. Its errors do not repeat the URL, which may hold a secret.
func (c Config) Open(text string) (Path, error) {
	given, err := url.Parse(strings.TrimSpace(text))
	if err != nil || given.Fragment != "" || s3utils.CheckValidBucketName(given.Host) != nil {
		return Path{}, errURL
	}
	query := given.Query()
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	query.Del("endpoint")
	query.Del("region")
	switch {
	case err != nil || len(query) > 0 || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "":
		return Path{}, errURL
	case given.User != nil || endpoint.User != nil:
		return Path{}, errors.New("an S3 URL has no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case c.TLS != nil && endpoint.Scheme != "https":
		return Path{}, errors.New("certificates are for an endpoint that begins with https://")
	}
	token := ""
	if c.Key == "" {
		c.Key, c.Secret, token = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	}
	if c.Key == "" || c.Secret == "" {
		return Path{}, errors.New("S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return Path{}, err
	}
	transport.TLSClientConfig = cmp.Or(c.TLS, transport.TLSClientConfig)
	boundSilences(transport, cmp.Or(c.Silence, 20*time.Second))
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(c.Key, c.Secret, token), Secure: endpoint.Scheme == "https", Region: region, Transport: transport, MaxRetries: c.Tries,
	})
	if err != nil {
		return Path{}, errURL
	}
	return Path{core: core, bucket: given.Host}.Join(given.Path), nil
}

// Join returns a path below p.
func (p Path) Join(name string) Path {
	p.name = path.Join("/", p.name, name)[1:]
	p.folder = p.name == "" || strings.HasSuffix(name, "/")
	return p
}

// IsFolder says whether the path is empty or was given with a last slash, and so names no object.
func (p Path) IsFolder() bool { return p.folder }

func (p Path) String() string { return "s3://" + path.Join(p.bucket, p.name) }

// explain names the path and the server's own code, and says of which kind the error is.
func (p Path) explain(err error) error {
	answer := minio.ToErrorResponse(err)
	var kind error
	switch status := answer.StatusCode; {
	case err == nil:
		return nil
	case answer.Code == minio.NoSuchKey:
		kind = os.ErrNotExist
	case status == http.StatusPreconditionFailed:
		kind = ErrChanged
	case status/100 != 3 && status/100 != 4, status == http.StatusRequestTimeout, status == http.StatusConflict, status == http.StatusTooManyRequests,
		status == statusCutOff, answer.Code == "BadDigest", answer.Code == minio.NoSuchUpload, answer.Code == "RequestTimeout", answer.Code == "InvalidPart", answer.Code == "IncompleteBody",
		// A bucket that is over its quota has room again once something is deleted, or the quota raised.
		strings.Contains(answer.Code, "QuotaExceeded"):
		return fmt.Errorf("%s: %w", p, err)
	case answer.Code == minio.AccessDenied:
		kind = ErrDenied
	default:
		kind = ErrRefused
	}
	return fmt.Errorf("%s: %w: %s: %w", p, kind, answer.Code, err)
}

// Read returns the object's bytes and its version. The caller must close them. A missing object is os.ErrNotExist.
func (p Path) Read(ctx context.Context) (_ io.ReadCloser, version string, _ error) {
	body, info, _, err := p.core.GetObject(ctx, p.bucket, p.name, minio.GetObjectOptions{})
	return body, info.ETag, p.explain(err)
}

// Get is Read for a short object. A missing one is empty, and so is its version.
func (p Path) Get(ctx context.Context) (content []byte, version string, err error) {
	const longest = 64 << 10
	body, version, err := p.Read(ctx)
	if errors.Is(err, os.ErrNotExist) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	}
	defer body.Close()
	content, err = io.ReadAll(io.LimitReader(body, longest))
	return content, version, p.explain(err)
}

// Stat returns the object's version, and the second in which the server took it. A missing one's version is empty.
func (p Path) Stat(ctx context.Context) (version string, written time.Time, _ error) {
	info, err := p.core.StatObject(ctx, p.bucket, p.name, minio.StatObjectOptions{})
	if err = p.explain(err); errors.Is(err, os.ErrNotExist) {
		return "", time.Time{}, nil
	}
	return info.ETag, info.LastModified, err
}

// Swap writes a short object if it still has a version that Get gave, and returns its new one. Otherwise that is ErrChanged.
func (p Path) Swap(ctx context.Context, version string, content []byte) (string, error) {
	options := minio.PutObjectOptions{SendContentMd5: true}
	if version == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(version)
	}
	info, err := p.core.Client.PutObject(ctx, p.bucket, p.name, bytes.NewReader(content), int64(len(content)), options)
	if err = p.explain(err); errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%s: %w", p, ErrChanged)
	}
	return info.ETag, err
}

// Remove succeeds if there is no such object too.
func (p Path) Remove(ctx context.Context) error {
	return p.explain(p.core.RemoveObject(ctx, p.bucket, p.name, minio.RemoveObjectOptions{}))
}

// List returns, in order, up to limit of the names just below p that begin with prefix. One that has others below it ends in a slash.
func (p Path) List(ctx context.Context, prefix string, limit int) (names []string, _ error) {
	above := strings.TrimPrefix(p.name+"/", "/")
	for found := range p.core.ListObjectsIter(ctx, p.bucket, minio.ListObjectsOptions{Prefix: above + prefix}) {
		if found.Err != nil {
			return nil, p.explain(found.Err)
		}
		if names = append(names, strings.TrimPrefix(found.Key, above)); len(names) == limit {
			break
		}
	}
	return names, ctx.Err()
}
