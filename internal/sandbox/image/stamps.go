package image

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

// stampedFiles are a part of an image that can change with no event.
type stampedFiles struct {
	roots  []string
	stamps content.Digest // of their names, modes, sizes and times, from before they were read
	count  int64          // of the regular files
	newest time.Time      // known only to the process that took the stamps

	mutex    sync.Mutex
	compared time.Time // when the last look that found them the same began
	ear      *ear      // nil where no event can be expected
	enrolled bool      // the ear knows every file, and all that it told of has been looked into
}

// note takes the stamps.
func (f *stampedFiles) note(ctx context.Context) (err error) {
	s := newScanner(nil, nil)
	f.stamps, err = s.list(ctx, unix.AT_FDCWD, "", f.roots)
	f.count, f.newest = s.files, time.Unix(0, s.newestAt)
	return err
}

// age returns once any further write would move a time, or ctx ends.
func (f *stampedFiles) age(ctx context.Context) {
	select {
	case <-time.After(min(coarsestClock, time.Until(f.newest.Add(coarsestClock)))):
	case <-ctx.Done():
	}
}

// sameSince reports whether the stamps were still the same after that moment. Callers that wait together share one look.
func (f *stampedFiles) sameSince(moment time.Time) bool {
	if len(f.roots) == 0 {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.compared.After(moment) {
		return true
	}
	began := time.Now()
	if f.ear != nil && f.ear.silent() && f.enrolled {
		return true
	}
	s := newScanner(nil, nil)
	if !f.enrolled {
		s.ear = f.ear
	}
	now, err := s.list(context.Background(), unix.AT_FDCWD, "", f.roots)
	if f.enrolled = err == nil && now == f.stamps; !f.enrolled {
		return false
	}
	f.compared = began
	return true
}
