package bucket

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

var smallAndLarge = []int{100, 5*chunk.Bytes + 1}

// A served fake has a socket, and can copy objects.
type served struct {
	*fake
	settings cluster.Bucket
	trouble  fault
}

func serve(t *testing.T) *served {
	setKeys(t)
	b := &served{fake: &fake{}}
	b.fault = func(w http.ResponseWriter, r *http.Request) bool {
		if b.trouble != nil && b.trouble(w, r) {
			return true
		}
		_, from, copying := strings.Cut(r.Header.Get("X-Amz-Copy-Source"), "bkt/")
		if copying {
			b.objects[strings.TrimPrefix(r.URL.Path, "/bkt/")] = bytes.Clone(b.objects[from])
			_, _ = io.WriteString(w, "<CopyObjectResult/>")
		}
		return copying
	}
	server := httptest.NewServer(b.fake)
	t.Cleanup(server.Close)
	b.settings.URL = server.URL + "/bkt/p"
	return b
}

func (b *served) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
}

// plant makes a blob's object in each period. The last one is rotten.
func (b *served) plant(s *Store, size int, periods ...content.Period) (content.Ref, []byte) {
	ref, data := randomBlob(size)
	framed := data
	if chunk.Large(ref.Size) {
		framed = nil
		for i := range chunk.Count(ref.Size) {
			piece := data[i*chunk.Bytes:][:chunk.Length(ref.Size, i)]
			framed = binary.BigEndian.AppendUint32(append(framed, piece...), checksum(ref.Digest, i, piece))
		}
	}
	b.change(func() {
		var last []byte
		for _, period := range periods {
			last = bytes.Clone(framed)
			b.objects[s.blobKey(object{s.generationOf(period), ref.Digest})] = last
		}
		last[len(last)-1] ^= 1
	})
	return ref, data
}

func run(t *testing.T, s *Store) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never true: ", what)
		}
	}
}

func TestARenewalPassesOverARottenCopy(t *testing.T) {
	for _, size := range smallAndLarge {
		for _, rotten := range []content.Period{now - 1, now} {
			b := serve(t)
			s := open(t, b.settings)
			ref, data := b.plant(s, size, now-3, rotten)
			kept := keep(t, s, ref, now)
			b.change(func() { delete(b.objects, s.blobKey(object{s.generationOf(now - 3), ref.Digest})) })
			if !kept || !bytes.Equal(read(t, open(t, b.settings), ref), data) {
				t.Errorf("%d bytes, rotten in period %d: kept is %t, and there is no good copy", size, rotten, kept)
			}
		}
	}
}

func TestNothingIsStampedForItsLength(t *testing.T) {
	for _, size := range smallAndLarge {
		for _, period := range []content.Period{now - 1, now} {
			b := serve(t)
			s := open(t, b.settings)
			ref, _ := b.plant(s, size, period)
			if holds(t, s, ref, storage.Question{}); keep(t, s, ref, now) {
				t.Errorf("a rotten object of %d bytes from period %d got a stamp", size, period)
			}
		}
	}
}

func TestAWriteReplacesARottenLargeObject(t *testing.T) {
	b := serve(t)
	s := open(t, b.settings)
	ref, data := b.plant(s, chunk.Bytes+1, now)
	if check(t, write(t, s, ref, data)); !bytes.Equal(read(t, s, ref), data) {
		t.Error("the write was confirmed, and cannot be read")
	}
}

func TestCollectionGivesUpNoGoodCopyForABadOne(t *testing.T) {
	for _, size := range smallAndLarge {
		b := serve(t)
		s := open(t, b.settings)
		ref, data := b.plant(s, size, now-1, now)
		if check(t, s.Collect(t.Context(), now)); !bytes.Equal(read(t, s, ref), data) {
			t.Errorf("the good copy of %d bytes is gone", size)
		}
		if check(t, s.Collect(t.Context(), now+1)); read(t, s, ref) != nil {
			t.Errorf("the good copy of %d bytes outlasts its blob's stamp", size)
		}
	}
}

func TestAnAnswerThatBreaksOffProvesNoLoss(t *testing.T) {
	b := serve(t)
	s := open(t, b.settings)
	ref, data := randomBlob(100)
	check(t, write(t, s, ref, data))
	breakOff := func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || r.URL.Path != "/bkt/"+s.keyNow(ref) {
			return false
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		return answering("GET", 200, "")(w, r)
	}
	b.change(func() { b.trouble = breakOff })
	if _, err := s.Read(t.Context(), []content.Ref{ref}, 0); err == nil {
		t.Error("a reader is told that it is missing")
	}
	sizes, err := s.Ask(t.Context(), storage.Question{Blobs: []content.Stamp{{Digest: ref.Digest}}, Reading: true})
	if check(t, err); sizes[0] != chunk.Unread || keep(t, s, ref, now) {
		t.Errorf("its size is %d, or it got a stamp", sizes[0])
	}
	if b.change(func() { b.trouble = nil }); !keep(t, s, ref, now) || !bytes.Equal(read(t, s, ref), data) {
		t.Error("it has not come back")
	}
}

func TestLostObjectsAreFoundWithoutAReader(t *testing.T) {
	var stores []*Store
	ref, data := randomBlob(100)
	for _, spoil := range []func(map[string][]byte, string){
		func(objects map[string][]byte, key string) { delete(objects, key) },
		func(objects map[string][]byte, key string) { objects[key][0] ^= 1 },
	} {
		b := serve(t)
		s := open(t, b.settings)
		check(t, write(t, s, ref, data))
		b.change(func() { spoil(b.objects, s.keyNow(ref)) })
		run(t, s)
		stores = append(stores, s)
	}
	for _, s := range stores {
		if await(t, "the loss is counted", func() bool { return s.Losses() > 0 }); keep(t, s, ref, now) {
			t.Error("it still gets a stamp")
		}
	}
}

func lifecycleOf(status, filter, action string) fault {
	const text = "<LifecycleConfiguration><Rule><ID>tidy</ID><Status>%s</Status><Filter>%s</Filter>%s</Rule>" +
		"</LifecycleConfiguration>"
	return answering("lifecycle", 200, fmt.Sprintf(text, status, filter, action))
}

const expiration = "<Expiration><Days>1</Days></Expiration>"

func transition(class string) string {
	return "<Transition><Days>30</Days><StorageClass>" + class + "</StorageClass></Transition>"
}

func TestAnArchivedObjectIsUnreadAndCanBeWrittenAgain(t *testing.T) {
	for _, size := range []int{100, chunk.Bytes + 1} {
		bucket := &fake{}
		ref, data := randomBlob(size)
		check(t, write(t, unproven(t, "http://fake.invalid/bkt", bucket), ref, data))
		s := unproven(t, "http://fake.invalid/bkt", bucket)
		archived := answering("GET /bkt/"+s.keyNow(ref), http.StatusForbidden, errorOf("InvalidObjectState"))
		bucket.fault = func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, s.keyNow(ref)) {
				bucket.fault = nil
			}
			return archived(w, r)
		}
		if _, err := s.Read(t.Context(), []content.Ref{ref}, 0); !errors.Is(err, storage.ErrUnread) {
			t.Errorf("a read gave %v", err)
		}
		if keep(t, s, ref, now) {
			t.Error("it got a receipt")
		}
		if check(t, write(t, s, ref, data)); !bytes.Equal(read(t, s, ref), data) {
			t.Error("it was not replaced")
		}
	}
}

func TestTheBucketsListOfRulesIsRead(t *testing.T) {
	const markers = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
	for _, c := range []struct {
		status, filter, action string
		refused                bool
	}{
		{"Enabled", "", expiration, true},
		{"Enabled", "<Prefix>p/periods/0</Prefix>", expiration, true},
		{"Enabled", "<ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan>", expiration, true},
		{"Enabled", "<Prefix>logs/</Prefix>", expiration, false},
		{"Enabled", "<Tag><Key>a</Key><Value>b</Value></Tag>", expiration, false},
		{"Enabled", "", markers, false},
		{"Disabled", "", expiration, false},
		{"Enabled", "", transition("GLACIER"), true},
		{"Enabled", "", transition("DEEP_ARCHIVE") + transition("STANDARD_IA"), true},
		{"Enabled", "", transition("STANDARD_IA") + transition("GLACIER_IR"), false},
		{"Enabled", "<Prefix>logs/</Prefix>", transition("GLACIER"), false},
		{"Disabled", "", transition("GLACIER"), false},
	} {
		b := serve(t)
		b.change(func() { b.trouble = lifecycleOf(c.status, c.filter, c.action) })
		if err := Check(t.Context(), b.settings); (err != nil) != c.refused {
			t.Errorf("%v: got %v", c, err)
		}
	}
}

func TestARuleThatIsAddedLaterStopsWritesUntilItIsRemoved(t *testing.T) {
	b := serve(t)
	s := open(t, b.settings)
	run(t, s)
	b.change(func() { b.trouble = lifecycleOf("Enabled", "", expiration) })
	await(t, "the rule is noticed", func() bool { return !s.Healthy() })
	ref, data := randomBlob(100)
	if write(t, s, ref, data) == nil {
		t.Error("a write was confirmed")
	}
	b.change(func() { b.trouble = nil })
	await(t, "writes go on", func() bool { return write(t, s, ref, data) == nil })
}

func TestCollectionSparesACopyWhoseRenewalWasDeleted(t *testing.T) {
	for _, size := range []int{100, chunk.Bytes + 1} {
		b := serve(t)
		s := open(t, b.settings)
		ref, data := randomBlob(size)
		check(t, writeIn(t.Context(), s, now-3, ref, data))
		keep(t, s, ref, now)
		b.change(func() { delete(b.objects, s.keyNow(ref)) })
		other := open(t, b.settings)
		for range 2 {
			if check(t, other.Collect(t.Context(), now)); !bytes.Equal(read(t, other, ref), data) {
				t.Fatalf("the only copy of %d bytes is gone", size)
			}
		}
		check(t, other.Collect(t.Context(), now+1))
		if all, err := other.generations(t.Context()); err != nil || all[0] != unstamped {
			t.Errorf("past its last stamp, %v are left (%v)", all, err)
		}
	}
}
