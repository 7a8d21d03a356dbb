package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/rpc/failover/failovertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

type fakeScheduler struct {
	wire.UnimplementedSchedulerServer
	submit func(context.Context, *wire.SubmitRequest) (*wire.SubmitResponse, error)
	trace  func(grpc.ServerStreamingServer[wire.TraceBatch]) error
	leader string // if "paused", Status never answers
	nodes  []*wire.NodeStatus
}

func (f fakeScheduler) Submit(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	return f.submit(ctx, request)
}

func (f fakeScheduler) Trace(_ *wire.TraceRequest, stream grpc.ServerStreamingServer[wire.TraceBatch]) error {
	return f.trace(stream)
}

func (f fakeScheduler) Status(ctx context.Context, _ *wire.StatusRequest) (*wire.ClusterStatus, error) {
	if f.leader == "paused" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &wire.ClusterStatus{Leader: f.leader, Nodes: f.nodes}, nil
}

type fakeStore struct {
	contenttest.Store
	unread               error // what ConfirmMissing returns
	beforeUpload         func()
	uploads, suggestions atomic.Int32
}

func (s *fakeStore) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	if s.uploads.Add(1); s.beforeUpload != nil {
		s.beforeUpload()
	}
	return s.Store.Upload(ctx, bundle, roots)
}

func (s *fakeStore) UploadThoroughly(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return s.Upload(ctx, bundle, roots)
}

func (s *fakeStore) Glance(ctx context.Context, digests []content.Digest) (unseen []content.Digest, _ error) {
	sizes, err := s.Sizes(ctx, digests)
	for i, size := range sizes {
		if size < 0 {
			unseen = append(unseen, digests[i])
		}
	}
	return unseen, err
}

func (s *fakeStore) ConfirmMissing(context.Context, []content.Ref) error { return s.unread }

func (s *fakeStore) Suggest(context.Context, *content.Upload)               { s.suggestions.Add(1) }
func (s *fakeStore) StoredByUser(context.Context) (map[string]int64, error) { return nil, nil }

func (s *fakeStore) Close() {}

// A fixture is a Client of fake schedulers, the first of which leads, and a recipe with one source.
type fixture struct {
	*Client
	t       *testing.T
	cluster *failovertest.Cluster
	cache   fakeStore
	dir     string
}

func (f *fixture) start(t *testing.T, schedulers ...wire.SchedulerServer) {
	f.t, f.dir, f.cluster = t, t.TempDir(), failovertest.Start(t, schedulers...)
	f.cluster.Lead(0, 1)
	link, err := failover.Follow(f.cluster.Config.Credential, f.cluster.Config.Schedulers)
	if err != nil {
		t.Fatal(err)
	}
	f.Client = &Client{link: link, store: &f.cache}
	t.Cleanup(f.Close)
	f.write("build.json", `{"steps": {"a": {"inputs": {"x": "./source"}}}, "outputs": {"app": "a^out"}}`)
	f.write("source", "first")
}

func (f *fixture) write(name, text string) {
	if err := os.WriteFile(filepath.Join(f.dir, name), []byte(text), 0o600); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) submit(ctx context.Context, options Options) (string, error) {
	sealed, err := Seal(ctx, Source{File: filepath.Join(f.dir, "build.json")})
	if err != nil {
		return "", err
	}
	return f.Submit(ctx, sealed, options)
}

func accept(_ context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	return &wire.SubmitResponse{Id: "for " + string(request.GetKey())}, nil
}

func wantInputError(t *testing.T, err error, text string) {
	t.Helper()
	if _, ok := errors.AsType[*InputError](err); !ok || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an InputError with %q", err, text)
	}
}

func TestSubmitRepeatsItsKeyAtTheNextLeader(t *testing.T) {
	var f fixture
	firstKey := make(chan []byte, 1)
	paused := fakeScheduler{submit: func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		firstKey <- request.GetKey()
		f.cluster.Lead(1, 2)
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	f.start(t, paused, fakeScheduler{submit: accept})
	id, err := f.submit(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if key := <-firstKey; len(key) == 0 || id != "for "+string(key) {
		t.Errorf("the first key was %q, and the build is %q", key, id)
	}
}

func TestSubmitObeysRetryAfterAndRenewsStaleReceipts(t *testing.T) {
	var f fixture
	var calls atomic.Int32
	f.start(t, fakeScheduler{submit: func(ctx context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		if f.cache.suggestions.Load() != 0 {
			t.Error("settled before acceptance")
		}
		switch calls.Add(1) {
		case 1, 2:
			return &wire.SubmitResponse{RetryAfterS: 1}, nil
		case 3:
			return nil, status.Error(codes.Aborted, "stale")
		}
		return accept(ctx, request)
	}})
	_, err := f.submit(t.Context(), Options{NoRetry: true})
	if refusal, ok := errors.AsType[*RefusedError](err); !ok || refusal.RetryAfter != time.Second {
		t.Fatalf("with NoRetry: %v", err)
	}
	start := time.Now()
	id, err := f.submit(t.Context(), Options{Key: "k"})
	if waited := time.Since(start); id != "for k" || waited < time.Second {
		t.Errorf("got %q, %v after %v", id, err, waited)
	}
	f.Close()
	if uploads, suggestions := f.cache.uploads.Load(), f.cache.suggestions.Load(); uploads != 3 || suggestions != 1 {
		t.Errorf("%d uploads and %d suggestions, want 3 and 1", uploads, suggestions)
	}
}

func TestInterruptedSubmitNamesItsKey(t *testing.T) {
	var f fixture
	ctx, interrupt := context.WithCancel(t.Context())
	f.start(t, fakeScheduler{submit: func(ctx context.Context, _ *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		interrupt()
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	_, err := f.submit(ctx, Options{})
	if unknown, ok := errors.AsType[*UnknownFateError](err); !ok || unknown.Key == "" {
		t.Errorf("got %v, want an UnknownFateError with a key", err)
	}
}

func TestSubmitSealsAChangedSourceAgain(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{submit: accept})
	f.cache.beforeUpload = func() { f.write("source", "second") }
	if _, err := f.submit(t.Context(), Options{}); err != nil {
		t.Fatal(err)
	}
	if _, ok := f.cache.Get(content.Sum([]byte("second"))); !ok {
		t.Error("the new bytes were not uploaded")
	}
	f.cache.beforeUpload = func() { f.write("source", strings.Repeat("x", int(f.cache.uploads.Load()))) }
	_, err := f.submit(t.Context(), Options{})
	wantInputError(t, err, "source changed")
}

func TestSealedRecipeNeedsItsSourcesInTheCache(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{submit: func(_ context.Context, request *wire.SubmitRequest) (*wire.SubmitResponse, error) {
		data, _ := f.cache.Get(wire.ToRef(request.GetRequest().GetRecipe()).Digest)
		f.write("build.json", string(data))
		return &wire.SubmitResponse{Id: "id"}, nil
	}})
	for range 2 {
		if _, err := f.submit(t.Context(), Options{}); err != nil {
			t.Fatal(err)
		}
	}
	f.cache.Delete(content.Sum([]byte("first")))
	_, err := f.submit(t.Context(), Options{})
	wantInputError(t, err, "build.json")
}

func TestSealSuggestsAnOutput(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{})
	_, err := Seal(t.Context(), Source{File: filepath.Join(f.dir, "build.json"), Output: new("apq")})
	wantInputError(t, err, `did you mean "app"`)
}

func TestEachEntryResumesAfterAFailover(t *testing.T) {
	send := func(stream grpc.ServerStreamingServer[wire.TraceBatch], ids ...byte) error {
		var batch wire.TraceBatch
		for _, id := range ids {
			batch.Entries = append(batch.Entries, wire.FromEntry(&step.Entry{ID: step.ID{id}}))
		}
		return stream.Send(&batch)
	}
	var f fixture
	f.start(t,
		fakeScheduler{trace: func(stream grpc.ServerStreamingServer[wire.TraceBatch]) error {
			err := send(stream, 1, 2)
			<-stream.Context().Done()
			return errors.Join(err, stream.Context().Err())
		}},
		fakeScheduler{trace: func(stream grpc.ServerStreamingServer[wire.TraceBatch]) error { return send(stream, 1, 2, 3) }})
	var got []byte
	err := f.EachEntry(t.Context(), func(entry *step.Entry) error {
		got = append(got, entry.ID[0])
		f.cluster.Lead(1, 2)
		return nil
	})
	if err != nil || !slices.Equal(got, []byte{1, 2, 3}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestStatusNeedsNoLeaderAndOutlastsAPausedNode(t *testing.T) {
	for _, named := range []string{"", "scheduler-1", "scheduler-3"} {
		var f fixture
		f.start(t, fakeScheduler{leader: "paused"}, fakeScheduler{leader: named}, fakeScheduler{leader: named})
		if got, err := f.Status(t.Context()); err != nil || got.GetLeader() != named {
			t.Errorf("got %v, %v; want leader %q", got, err, named)
		}
	}
}

func TestStatusNamesNoLeaderThatLacksAMajority(t *testing.T) {
	up, down := &wire.NodeStatus{Role: "scheduler", Up: true}, &wire.NodeStatus{Role: "scheduler"}
	for want, nodes := range map[string][]*wire.NodeStatus{"": {up, down, down}, "scheduler-1": {up, up, down, {Role: "cache"}}} {
		var f fixture
		f.start(t, fakeScheduler{leader: "scheduler-1", nodes: nodes}, fakeScheduler{leader: "paused"}, fakeScheduler{leader: "paused"})
		if got, err := f.Status(t.Context()); err != nil || got.GetLeader() != want {
			t.Errorf("got %v, %v; want leader %q", got, err, want)
		}
	}
}

func TestCat(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{})
	for _, size := range []int{0, 5, spoolAbove + 1} {
		data := bytes.Repeat([]byte{'x'}, size)
		var got bytes.Buffer
		if err := f.Cat(t.Context(), f.cache.Put(data).Digest, &got); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("got %d bytes and %v, want %d bytes", got.Len(), err, size)
		}
	}
	if _, missing := errors.AsType[*content.MissingError](f.Cat(t.Context(), content.Digest{1}, nil)); !missing {
		t.Error("an unknown digest is not reported as missing")
	}
}

func FuzzParseSource(f *testing.F) {
	for _, seed := range []string{"a", "a^b", "a^^b", "a^^^b", "^^", "^b", "a^", "a^b^c", "a^b/c"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		source, err := ParseSource(text)
		if err != nil {
			if bare := strings.ReplaceAll(text, "^^", ""); text != "" && !strings.Contains(bare, "^") {
				t.Errorf("the plain path %q is refused: %v", text, err)
			}
			return
		}
		again := strings.ReplaceAll(source.File, "^", "^^")
		if source.Output != nil {
			again += "^" + *source.Output
		}
		if again != text {
			t.Errorf("%q is read as %q", text, again)
		}
	})
}

func TestABlobThatMayComeBackIsUnavailableAndNotMissing(t *testing.T) {
	var f fixture
	f.start(t, fakeScheduler{})
	ref := content.RefOf([]byte("unread"))
	for _, f.cache.unread = range []error{nil, content.ErrUnavailable} {
		_, unidentified := f.Identify(t.Context(), ref.Digest)
		unsaved := f.Save(t.Context(), []content.Entry{{Name: "out", Node: content.File(ref, false)}}, t.TempDir(), nil)
		for _, err := range []error{f.Cat(t.Context(), ref.Digest, io.Discard), unidentified, unsaved} {
			if _, missing := errors.AsType[*content.MissingError](err); missing != (f.cache.unread == nil) || errors.Is(err, content.ErrUnavailable) == missing {
				t.Errorf("where the cache says %v: %v", f.cache.unread, err)
			}
		}
	}
}
