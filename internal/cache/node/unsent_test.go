package node

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	testReadBytes = 1 << 20
	testRoomBytes = 2 * connectionShare * testReadBytes
)

// A readServer answers every read with the same chunk, through real gRPC in memory.
type readServer struct {
	wire.UnimplementedCacheServer
	t        *testing.T
	listener *bufconn.Listener
	chunk    []byte
	served   atomic.Int64
}

func newReadServer(t *testing.T) *readServer {
	s := &readServer{t: t, listener: bufconn.Listen(4096), chunk: make([]byte, testReadBytes)}
	bounds := boundUnsent(inflight.New(testRoomBytes, connectionShare, KeptBytes))
	server := grpc.NewServer(append(bounds, grpc.ForceServerCodecV2(sharingCodec{encoding.GetCodecV2(proto.Name)}))...)
	wire.RegisterCacheServer(server, s)
	go func() { _ = server.Serve(s.listener) }()
	t.Cleanup(server.Stop)
	return s
}

func (s *readServer) Read(context.Context, *wire.ReadRequest) (*wire.ReadResponse, error) {
	s.served.Add(1)
	return &wire.ReadResponse{Chunks: [][]byte{s.chunk}, Intact: true}, nil
}

func (s *readServer) connect() *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///memory",
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return s.listener.DialContext(ctx) }))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// stall asks for more than all the room and takes no answer. It returns how many of those reads were served.
func (s *readServer) stall(ctx context.Context, connection *grpc.ClientConn) int64 {
	before := s.served.Load()
	for range 2 * testRoomBytes / testReadBytes {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, wire.Cache_Read_FullMethodName)
		if err == nil {
			err = stream.SendMsg(&wire.ReadRequest{Sizes: []int64{testReadBytes}})
		}
		if err != nil {
			s.t.Fatal(err)
		}
	}
	synctest.Wait()
	return s.served.Load() - before
}

func TestStalledReaderHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newReadServer(t)
		if served := s.stall(t.Context(), s.connect()); served != 2 {
			t.Errorf("%d answers wait for one reader, not 2", served)
		}
		client := wire.NewCacheClient(s.connect())
		var reads sync.WaitGroup
		for range 2 * testRoomBytes / testReadBytes {
			reads.Go(func() {
				answer, err := client.Read(t.Context(), &wire.ReadRequest{Sizes: []int64{testReadBytes}})
				if err != nil || !answer.GetIntact() || len(answer.GetChunks()[0]) != testReadBytes {
					t.Errorf("a wrong answer, or an error: %v", err)
				}
			})
		}
		reads.Wait()
	})
}

func TestUnsentAnswersAreBoundedAndTheirRoomComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newReadServer(t)
		fill := func(ctx context.Context, when string) (connections []*grpc.ClientConn) {
			var served int64
			for range testRoomBytes/testReadBytes + 1 {
				connection := s.connect()
				connections, served = append(connections, connection), served+s.stall(ctx, connection)
			}
			if served*testReadBytes != testRoomBytes {
				t.Fatalf("%s, %d bytes wait in a room of %d", when, served*testReadBytes, testRoomBytes)
			}
			return connections
		}
		ctx, cancel := context.WithCancel(t.Context())
		fill(ctx, "at first")
		cancel()
		synctest.Wait()
		for _, connection := range fill(t.Context(), "after cancelled calls") {
			_ = connection.Close()
		}
		synctest.Wait()
		fill(t.Context(), "after closed connections")
	})
}
