package tlsfolder

import (
	"crypto/x509"
	"log/slog"
	"time"
)

// A reminder begins longestNotice before the end, or in the last quarter of a short life.
const longestNotice, remindEvery = 30 * 24 * time.Hour, 24 * time.Hour

// reminder logs that a certificate is about to expire, and then that it has.
type reminder struct {
	of   *x509.Certificate
	next time.Time
}

func newReminder(of *x509.Certificate) reminder {
	return reminder{of, of.NotAfter.Add(-min(longestNotice, of.NotAfter.Sub(of.NotBefore)/4))}
}

func (r *reminder) logIfDue(logger *slog.Logger, dir string) {
	now := time.Now()
	if !now.After(r.next) {
		return
	}
	about := []any{"folder", dir, "certificate", r.of.Subject.CommonName, "expires", r.of.NotAfter}
	if left := r.of.NotAfter.Sub(now); left < 0 {
		logger.Error("a certificate has expired, so this process is shut out until it is renewed", about...)
		r.next = now.Add(remindEvery)
	} else {
		logger.Warn("a certificate is about to expire, which closes this process's connections: renew it", about...)
		r.next = now.Add(min(remindEvery, left))
	}
}
