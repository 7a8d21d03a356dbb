package bazel

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

// mostGrowth is in MiB. Most of it is garbage that waits for the collector.
const mostGrowth = 700

// peakOf returns the most MiB that a node has had resident.
func peakOf(t *testing.T, node *harness.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	harness.Check(t, err)
	peak, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	harness.Check(t, err)
	return peak >> 10
}

func expectBounded(t *testing.T, gateway *harness.Node, before, most int) {
	t.Helper()
	grown := peakOf(t, gateway) - before
	if t.Logf("the gateway grew by %d MiB", grown); grown > most {
		t.Errorf("that is over %d", most)
	}
}

func TestStalledDownloadsHoldLittleAndHoldUpNobody(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "1", "--schedulers", "1", "--caches", "1")
	w, s, gateway := c.Workspace(t), open(t, c), c.Role("gateway")[0]
	blob := noise(32 << 20)
	w.Quarry("put", w.Write("blob", blob)).Expect(t, 0)
	request := &bytestream.ReadRequest{ResourceName: "blobs/" + remote.Path(remote.Digest(blob))}
	flags := remote.Flags(w.Quarry("bazelrc").Expect(t, 0).Stdout)
	stalling, err := remote.Dial(flags, grpc.WithStaticStreamWindowSize(64<<10))
	harness.Check(t, err)
	defer stalling.Conn.Close()
	before := peakOf(t, gateway)
	streams := make([]bytestream.ByteStream_ReadClient, 300)
	for i := range streams {
		streams[i], err = stalling.Read(s.ctx, request)
		harness.Check(t, err)
	}
	for _, stream := range streams { // each has had its turn once it has sent anything
		_, err := stream.Header()
		harness.Check(t, err)
	}
	equal(t, "another download is whole", s.get(remote.Digest(blob)) == blob, true)
	for _, stream := range []bytestream.ByteStream_ReadClient{streams[299], streams[0], streams[150]} {
		hash := sha256.New()
		for err = nil; err == nil; {
			var piece *bytestream.ReadResponse
			piece, err = stream.Recv()
			hash.Write(piece.GetData())
		}
		if !errors.Is(err, io.EOF) || fmt.Sprintf("%x", hash.Sum(nil)) != remote.Digest(blob).GetHash() {
			t.Errorf("a download that had stalled ended with %v, or has other bytes", err)
		}
	}
	expectBounded(t, gateway, before, mostGrowth)
}

// It moves 2,600 MiB within one patience, so no other test of this package runs beside it.
func TestSmallAnswersThatStallHoldLittleAndHoldUpNobody(t *testing.T) {
	c := up(t, "--builders", "1", "--schedulers", "1", "--caches", "1")
	w, s, gateway := c.Workspace(t), open(t, c), c.Role("gateway")[0]
	blob := noise(500 << 10)
	digest := s.put(blob)
	batch := &repb.BatchReadBlobsRequest{Digests: slices.Repeat([]*repb.Digest{digest}, 6)}
	read := &bytestream.ReadRequest{ResourceName: "blobs/" + remote.Path(digest)}
	flags, before := remote.Flags(w.Quarry("bazelrc").Expect(t, 0).Stdout), peakOf(t, gateway)
	for _, kind := range []struct {
		method  string
		request any
		count   int
	}{
		{repb.ContentAddressableStorage_BatchReadBlobs_FullMethodName, batch, 400},
		{"/google.bytestream.ByteStream/Read", read, 3000},
	} {
		stalling, err := remote.Dial(flags, grpc.WithStaticStreamWindowSize(64<<10))
		harness.Check(t, err)
		var streams []grpc.ClientStream
		for range kind.count {
			stream, err := stalling.Conn.NewStream(s.ctx, &grpc.StreamDesc{ServerStreams: true}, kind.method)
			harness.Check(t, err)
			harness.Check(t, stream.SendMsg(kind.request))
			streams = append(streams, stream)
		}
		time.Sleep(3 * time.Second) // on a busy machine, the test only shows less
		equal(t, "another download is whole", s.get(digest) == blob, true)
		var reads sync.WaitGroup
		for _, stream := range streams { // which all need the room to come back
			reads.Go(func() {
				var err error
				for err == nil {
					err = stream.RecvMsg(new(emptypb.Empty))
				}
				if !errors.Is(err, io.EOF) {
					t.Errorf("%s had stalled, and ended with %v", kind.method, err)
				}
			})
		}
		reads.Wait()
		harness.Check(t, stalling.Conn.Close())
	}
	expectBounded(t, gateway, before, 2*mostGrowth) // their bytes come to 2,600 MiB
}

func TestUploadsThatWaitForALeaderHoldLittle(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "1", "--schedulers", "1", "--caches", "1")
	s, gateway, scheduler := open(t, c), c.Role("gateway")[0], c.Role("scheduler")[0]
	const count, pieces = 120, 8
	piece := make([]byte, 1<<20)
	names := make([]string, count)
	for i := range names {
		hash := sha256.New()
		for range pieces {
			hash.Write(piece)
		}
		fmt.Fprintf(hash, "%03d", i)
		names[i] = fmt.Sprintf("uploads/id/blobs/%x/%d", hash.Sum(nil), pieces*len(piece)+3)
	}
	s.put("first")
	before := peakOf(t, gateway)
	scheduler.Signal(t, syscall.SIGSTOP)
	time.Sleep(2 * time.Second) // the gateway's outlook lapses; on a busy machine, the test only shows less
	var uploads sync.WaitGroup
	for i, name := range names {
		uploads.Go(func() {
			stream, err := s.Write(s.ctx)
			for at := 0; at <= pieces && err == nil; at++ {
				request := &bytestream.WriteRequest{ResourceName: name, WriteOffset: int64(at * len(piece)), Data: piece}
				if at == pieces {
					request.Data, request.FinishWrite = fmt.Appendf(nil, "%03d", i), true
				}
				err = stream.Send(request)
			}
			if err == nil {
				_, err = stream.CloseAndRecv()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(4 * time.Second)
	scheduler.Signal(t, syscall.SIGCONT)
	uploads.Wait()
	expectBounded(t, gateway, before, mostGrowth)
}
