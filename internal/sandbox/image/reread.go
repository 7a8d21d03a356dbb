package image

// Rot trips no wire. So the files are read again from time to time, and what ran since they were last right is doubted.

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"
)

// A test shortens these.
var (
	// remoteInterval is how soon an idle builder finds a change of its remote files.
	remoteInterval = 10 * time.Second
	// retryInterval follows a reading that came to no verdict.
	retryInterval = time.Minute
)

const (
	// unwatchedInterval is how soon it finds one of a file that has no watch.
	unwatchedInterval = time.Minute
	// rotInterval is how often all bytes are compared.
	rotInterval = time.Hour
)

// A Doubt says that the files were found to differ from an image that had seemed to hold.
type Doubt struct {
	Since time.Time // when all were last found right, or else the machine's start, since the hashes may be as old
}

func bootTime() time.Time {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // it cannot fail
	return time.Now().Add(-time.Duration(up.Nano()))
}

// Doubt returns the latest, or nil. A new one closes Changed.
func (w *Watcher) Doubt() *Doubt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.doubt
}

func (w *Watcher) keepRereading(ctx context.Context, options Options) {
	ticker := time.NewTicker(remoteInterval)
	defer ticker.Stop()
	for looked := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		w.mutex.Lock()
		current, due := w.latest, time.Since(cmp.Or(w.verified, w.began)) >= rotInterval
		w.mutex.Unlock()
		if current.wire == nil || !current.wire.intactSince(time.Now().Add(-unwatchedInterval)) {
			continue
		}
		if current.wire.coverLate(ctx); due && time.Since(looked) >= retryInterval {
			w.reread(ctx, options, current)
			looked = time.Now()
		}
	}
}

// reread refutes a snapshot if the files give another digest.
func (w *Watcher) reread(ctx context.Context, options Options, current *snapshot) {
	began, hashes := time.Now(), loadMemo(options)
	hashes.known = nil
	s := newScanner(nil, hashes)
	s.helpers = nil // one processor, beside the steps
	switch found, err := s.survey(ctx, options.Paths); {
	case ctx.Err() != nil || !current.wire.intactSince(time.Now()):
	case err != nil:
		slog.Warn("cannot read the system image again", "error", err)
	case found.digest != current.digest:
		current.wire.refute()
	default:
		w.mutex.Lock()
		w.verified, w.checksums = began, nil
		w.mutex.Unlock()
	}
}
