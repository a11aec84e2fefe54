package sink

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"quarry.example/quarry/server/internal/objects"
)

// MostBytes is the highest Config.MaxBytes.
const MostBytes = 64 << 20

// Config describes a destination.
type Config struct {
	URL string
	// Subscription is named to every reader, since a marker speaks only for its own.
	Subscription string
	// TLS is for kafka+tls and https. It is nil for the system's authorities, and no certificate.
	TLS *tls.Config
	// User and Password are for Kafka, PostgreSQL or S3. SASL is Kafka's, Table is PostgreSQL's, and Header is a webhook's.
	User, Password, SASL, Table string
	Header                      http.Header
	// Partitions, unless 0, is over how many of a topic's partitions the keys have gone, for one whose records do not show it.
	Partitions int
	// MaxBytes is the longest transaction or request of more than one change. It is at most MostBytes.
	MaxBytes int
	Logger   *slog.Logger
}

var errURL = errors.New("give kafka://HOST:PORT/TOPIC, kafka+tls://HOST:PORT/TOPIC, postgres://HOST/DATABASE, s3://BUCKET/PATH, https://HOST/PATH, or a folder as ./PATH or file:///PATH")

// IsDestination says whether text is written as a destination is: as a URL, or as a path from the root or from here.
func IsDestination(text string) bool {
	return strings.Contains(text, "://") || filepath.IsAbs(text) || strings.HasPrefix(text, ".")
}

// Destination returns one that is yet to be opened, and how often it should be told of a resolved timestamp.
// Its errors do not repeat the URL, which may hold a secret.
func (c Config) Destination() (Destination, time.Duration, error) {
	scheme, rest, isURL := strings.Cut(strings.TrimSpace(c.URL), "://")
	if scheme = strings.ToLower(scheme); !isURL && IsDestination(c.URL) {
		scheme, rest = "file", c.URL
	} else if scheme == "file" {
		rest = localPath(rest)
	}
	if err := c.checkFor(scheme); err != nil {
		return nil, 0, err
	}
	switch {
	case rest == "":
		return nil, 0, errURL
	case scheme == "file":
		// Each marker is a file.
		return &folder{root: filepath.Clean(rest), dir: filepath.Clean(rest), subscription: c.Subscription}, 10 * time.Second, nil
	case scheme == "s3":
		// The sink tries again by itself, once it has found out what became of the last try.
		root, err := objects.Config{Key: c.User, Secret: c.Password, TLS: c.TLS, Tries: 1}.Open(c.URL)
		return &bucket{root: root, dir: root, subscription: c.Subscription, logger: c.Logger}, 10 * time.Second, err
	case scheme == "http", scheme == "https":
		parsed, err := url.Parse(scheme + "://" + rest)
		if err != nil || parsed.Host == "" {
			return nil, 0, errURL
		}
		return &webhook{Config: c, url: parsed}, time.Second, nil
	case isPostgres(scheme):
		to, err := c.postgres(scheme + "://" + rest)
		return to, time.Second, err
	case scheme == "kafka", scheme == "kafka+tls":
		to, err := c.kafka(rest, scheme == "kafka+tls")
		return to, time.Second, err
	default:
		return nil, 0, errURL
	}
}

func isPostgres(scheme string) bool { return scheme == "postgres" || scheme == "postgresql" }

// localPath returns the folder that the rest of a file URL names, or nothing if it has more than that.
func localPath(rest string) string {
	parsed, err := url.Parse("file://" + rest)
	if err != nil || parsed.Host != "" && parsed.Host != "localhost" || strings.ContainsAny(rest, "?#") {
		return ""
	}
	return parsed.Path
}

// checkFor refuses a setting that would do nothing, as it may be meant to protect.
func (c Config) checkFor(scheme string) error {
	switch {
	case c.TLS != nil && scheme != "https" && scheme != "kafka+tls" && scheme != "s3":
		return errors.New("certificates are for https://, s3:// and kafka+tls://: PostgreSQL's go in its URL, as sslrootcert, sslcert and sslkey")
	case (c.User != "" || c.Password != "") && !strings.HasPrefix(scheme, "kafka") && !isPostgres(scheme) && scheme != "s3":
		return errors.New("a user and a password are for Kafka, PostgreSQL and S3: give a webhook a header")
	case c.Table != "" && !isPostgres(scheme):
		return errors.New("a table is for postgres://")
	case (c.User == "") != (c.Password == "") && !isPostgres(scheme):
		return errors.New("a user and a password go together")
	case c.Partitions != 0 && !strings.HasPrefix(scheme, "kafka"):
		return errors.New("partitions are for Kafka")
	case len(c.Header) > 0 && !strings.HasPrefix(scheme, "http"):
		return errors.New("headers are for a webhook")
	default:
		return nil
	}
}

func (c Config) kafka(rest string, secure bool) (Destination, error) {
	hosts, name, _ := strings.Cut(rest, "/")
	if strings.ContainsAny(rest, "@?") {
		return nil, errors.New("a Kafka URL has only brokers and a topic: the rest are flags, such as --user")
	}
	if name = strings.TrimSuffix(name, "/"); hosts == "" || name == "" || strings.Contains(name, "/") {
		return nil, errURL
	}
	options := []kgo.Opt{kgo.SeedBrokers(strings.FieldsFunc(hosts, func(r rune) bool { return r == ',' || r == ' ' })...)}
	if c.User != "" {
		mechanism, known := map[string]sasl.Mechanism{
			"plain":         plain.Auth{User: c.User, Pass: c.Password}.AsMechanism(),
			"scram-sha-256": scram.Auth{User: c.User, Pass: c.Password}.AsSha256Mechanism(),
			"scram-sha-512": scram.Auth{User: c.User, Pass: c.Password}.AsSha512Mechanism(),
		}[strings.ToLower(c.SASL)]
		if !known {
			return nil, fmt.Errorf("SASL is plain, scram-sha-256 or scram-sha-512, not %q", c.SASL)
		}
		options = append(options, kgo.SASL(mechanism))
	}
	to := topic{options: options, name: name, subscription: []byte(c.Subscription), logger: c.Logger, givenSpread: c.Partitions}
	if secure {
		to.secure = cmp.Or(c.TLS, &tls.Config{MinVersion: tls.VersionTLS12})
	}
	return &kafka{topic: to, maxBytes: c.MaxBytes}, nil
}
