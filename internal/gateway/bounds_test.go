package gateway

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

func expectOverload(t *testing.T, err error) {
	t.Helper()
	refusal := status.Convert(toStatus(err))
	if refusal.Code() != codes.ResourceExhausted || len(refusal.Details()) != 1 {
		t.Fatalf("got %v, with the details %v", err, refusal.Details())
	}
	if retry, _ := refusal.Details()[0].(*errdetails.RetryInfo); retry.GetRetryDelay().AsDuration() <= 0 {
		t.Errorf("%v does not say when to try again", refusal.Details())
	}
}

func TestAFullCacheSaysWhenToTryAgain(t *testing.T) { expectOverload(t, cache.ErrFull) }

func TestEachUsersStreamsAreBounded(t *testing.T) {
	var all streams
	for range maxUserStreams {
		if err := all.open("flooder"); err != nil {
			t.Fatal(err)
		}
	}
	expectOverload(t, all.open("flooder"))
	all.close("flooder")
	for _, user := range []string{"flooder", "ada"} {
		if err := all.open(user); err != nil {
			t.Errorf("%s: %v", user, err)
		}
	}
}

// A heldWriter counts the writes that have begun, and holds them until it is released.
type heldWriter struct {
	begun    atomic.Int32
	released chan struct{}
}

func (w *heldWriter) Write(data []byte) (int, error) {
	w.begun.Add(1)
	<-w.released
	return len(data), nil
}

func TestDecodersAreBoundedAndNoSlowClientHoldsOne(t *testing.T) {
	packed := zstd.EncodeTo(nil, []byte("text"))
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{config: new(cluster.NodeConfig), decoders: newDecoders()}
		to := &heldWriter{released: make(chan struct{})}
		for range 2 * maxDecoders {
			stalled := g.newReceiver(resource{content.Ref{Size: 4}, repb.Compressor_ZSTD})
			defer stalled.close()
			if _, err := stalled.Write(packed[:len(packed)-1]); err != nil {
				t.Fatal(err)
			}
			go func() { _ = g.decode(t.Context(), to, bytes.NewReader(packed)) }()
		}
		if synctest.Wait(); to.begun.Load() != maxDecoders {
			t.Errorf("%d are decoded at once", to.begun.Load())
		}
		close(to.released)
		if synctest.Wait(); to.begun.Load() != 2*maxDecoders {
			t.Errorf("%d were decoded in all", to.begun.Load())
		}
	})
}
