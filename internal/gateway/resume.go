package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/spool"
)

const (
	// resumePatience is how long a broken upload waits for its client's next try, and maxBroken how many do.
	resumePatience = 2 * time.Minute
	maxBroken      = 128
)

var errTakenOver = status.Error(codes.Aborted, "another call has taken over the upload of that name")

type uploadName struct{ user, resource string }

// uploads are the large ones that have not ended, so that a later call can go on with one. The zero value is ready.
type uploads struct {
	mu     sync.Mutex
	byName map[uploadName]*upload
	broken []*try // oldest first
}

type upload struct {
	all  *uploads
	name uploadName

	mu       sync.Mutex
	receiver *receiver // nil once it has ended, or is complete
	latest   *try      // the only one that may write
}

// A try is one call's hold on an upload.
type try struct {
	*upload
	complete *receiver // its own, once all has come
	told     bool      // a client has heard how far it came
}

// take begins an upload at the offset 0, and otherwise goes on with the one of that name.
func (all *uploads) take(
	ctx context.Context, name uploadName, r resource, offset int64, begin func(resource) *receiver,
) (*try, error) {
	if offset == 0 {
		u := &upload{all: all, name: name, receiver: begin(r)}
		t := u.next()
		if r.Size > spool.MemoryBytes {
			all.change(func() { all.byName[name] = u })
		}
		return t, nil
	}
	u := all.find(name)
	u.mu.Lock()
	defer u.mu.Unlock()
	if offset < 0 || offset > r.Size {
		return nil, invalid("write_offset is %d, and the blob has %d bytes", offset, r.Size)
	} else if have := u.size(ctx); offset > have { // another gateway may have told it so, or this one before it forgot
		return nil, status.Errorf(codes.Aborted, "write_offset is %d, but this gateway has only %d bytes", offset, have)
	}
	u.receiver.resume(offset)
	return u.next(), nil
}

func (all *uploads) change(edit func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName = map[uploadName]*upload{}
	}
	edit()
}

// find returns one that has ended, if there is none.
func (all *uploads) find(name uploadName) (u *upload) {
	if all.change(func() { u = all.byName[name] }); u == nil {
		return new(upload)
	}
	return u
}

// committed returns the offset from which an upload can go on. With once, the client writes after each question. If it
// asks again instead, that write has gone to another gateway, and the next may too. So it is told to start again.
func (all *uploads) committed(ctx context.Context, name uploadName, once bool) int64 {
	u := all.find(name)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.latest != nil && once {
		if u.latest.told {
			return 0
		}
		u.latest.told = true
	}
	return u.size(ctx)
}

// next begins a try. Its caller holds the lock, as for size, or is the only one.
func (u *upload) next() *try {
	u.latest = &try{upload: u}
	return u.latest
}

func (u *upload) size(ctx context.Context) int64 {
	if u.receiver == nil {
		return 0
	}
	return u.receiver.committed(ctx)
}

func (t *try) Write(data []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest != t {
		return 0, errTakenOver
	}
	return t.receiver.Write(data)
}

// finish returns the blob, which lasts until leave.
func (t *try) finish(ctx context.Context) (*content.Blob, error) {
	t.mu.Lock()
	if t.latest == t {
		t.complete, t.receiver = t.receiver, nil
	}
	if t.mu.Unlock(); t.complete == nil {
		return nil, errTakenOver
	}
	return t.complete.finish(ctx)
}

// leave ends a try. After a break, what has come waits for the next.
func (t *try) leave(broken bool) {
	if t.complete != nil {
		t.complete.close()
	}
	t.mu.Lock()
	waits := broken && t.latest == t && t.receiver.Size > spool.MemoryBytes
	if t.mu.Unlock(); !waits {
		t.drop()
		return
	}
	time.AfterFunc(resumePatience, t.drop)
	var oldest *try
	t.all.change(func() {
		if t.all.broken = append(t.all.broken, t); len(t.all.broken) > maxBroken {
			oldest, t.all.broken = t.all.broken[0], t.all.broken[1:]
		}
	})
	if oldest != nil {
		oldest.drop()
	}
}

// drop ends the upload, unless there has been a later try.
func (t *try) drop() {
	t.mu.Lock()
	last := t.latest == t
	if last && t.receiver != nil {
		t.receiver.close()
		t.receiver = nil
	}
	t.mu.Unlock()
	t.all.change(func() {
		t.all.broken = slices.DeleteFunc(t.all.broken, func(other *try) bool { return other == t })
		if last && t.all.byName[t.name] == t.upload {
			delete(t.all.byName, t.name)
		}
	})
}
