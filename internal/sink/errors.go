package sink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/twmb/franz-go/pkg/kerr"

	"quarry.example/quarry/client"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/objects"
	"quarry.example/quarry/server/internal/ops/keytext"
)

var (
	// errLost ends a run, so that the next begins at the checkpoint.
	errLost = errors.New("the destination has lost changes that it had acknowledged: those after the checkpoint are sent again, if it has all before that")
	// errInterrupted does too, for a destination that forgets what was not synced.
	errInterrupted = errors.New("the destination cannot take changes now")
	// errRemade is final, since the new topic lacks all that was sent so far.
	errRemade = errors.New("the topic has been deleted and made again, and lacks what was sent so far: " + fillGap(0))
)

// passing are the only errors after which a run begins again, or the cluster is asked again.
var passing = []error{client.ErrUnavailable, client.ErrNotReady, client.ErrOverloaded, errLost, errInterrupted}

// A destination is tried again after any error but these.
var (
	// tooLong and rejected are final once the request is down to one change.
	tooLong  = []error{kerr.MessageTooLarge, kerr.RecordListTooLarge, status(http.StatusRequestEntityTooLarge)}
	rejected = append([]error{kerr.InvalidRecord, errRejected}, tooLong...)
	final    = append([]error{
		errLost, errRemade, objects.ErrRefused,
		kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
		kerr.TopicAuthorizationFailed, kerr.TransactionalIDAuthorizationFailed, kerr.ClusterAuthorizationFailed,
		kerr.InvalidTopicException, kerr.InvalidTimestamp, kerr.InvalidRequiredAcks, kerr.InvalidTransactionTimeout,
		kerr.UnsupportedVersion, kerr.UnsupportedForMessageFormat, kerr.UnsupportedCompressionType, kerr.PolicyViolation,
	}, rejected...)
)

// fenced are the brokers' answers to a producer whose transactional ID another has taken.
var fenced = []error{kerr.ProducerFenced, kerr.InvalidProducerEpoch}

// turnedAway are a webhook's answers that say nothing of the request's lines.
var turnedAway = []error{
	status(http.StatusMovedPermanently), status(http.StatusFound), status(http.StatusSeeOther),
	status(http.StatusTemporaryRedirect), status(http.StatusPermanentRedirect),
	status(http.StatusUnauthorized), status(http.StatusForbidden), status(http.StatusNotFound), status(http.StatusMethodNotAllowed), status(http.StatusGone),
	status(http.StatusProxyAuthRequired), status(http.StatusMisdirectedRequest), status(http.StatusUpgradeRequired),
}

// errRejected matches every status that does not ask for another try.
var errRejected = errors.New("rejected")

// status is a webhook's answer, other than a success.
type status int

func (s status) Error() string {
	return fmt.Sprintf("the webhook answered %d %s", int(s), http.StatusText(int(s)))
}

func (s status) Is(target error) bool {
	return target == errRejected && s/100 != 5 && s != http.StatusRequestTimeout && s != http.StatusTooManyRequests
}

func isAny(err error, kinds []error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// firstPause follows a failure, and grows with each further one.
const firstPause = 100 * time.Millisecond

// retry calls try until it succeeds, ctx ends, or its error is final or backoff.Permanent.
func retry(ctx context.Context, logger *slog.Logger, whom string, try func() error) error {
	return retryUnless(ctx, logger, "waiting for "+whom, func(err error) bool { return isAny(err, final) }, try)
}

// outlast calls try until it succeeds, ctx ends, or its error is not passing.
func outlast(ctx context.Context, logger *slog.Logger, try func() error) error {
	return retryUnless(ctx, logger, "trying again", func(err error) bool { return !isAny(err, passing) }, try)
}

func retryUnless(ctx context.Context, logger *slog.Logger, message string, stop func(error) bool, try func() error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.MaxInterval = firstPause, 5*time.Second
	_, err := backoff.Retry(ctx, func() (none struct{}, err error) {
		if err = try(); stop(err) {
			err = backoff.Permanent(err)
		}
		return none, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(0), backoff.WithNotify(func(err error, _ time.Duration) { logger.Warn(message, "error", err) }))
	return err
}

func refused(c *region.Change, cause error) error {
	return fmt.Errorf("the destination refuses the change to %.200s at %d, of %d bytes, and nothing is skipped: %w", keytext.Quote(c.Key), c.Timestamp, c.Size(), cause)
}
