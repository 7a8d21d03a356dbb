package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const slowBytesPerSecond = 1000

type slowConn struct{ net.Conn }

func (c slowConn) Read(data []byte) (int, error) {
	time.Sleep(time.Second)
	return c.Conn.Read(data[:min(len(data), slowBytesPerSecond)])
}

// A wordyScheduler answers at once, with a message that a slowConn needs twice the Patience for.
type wordyScheduler struct {
	wire.UnimplementedSchedulerServer
}

var longText = strings.Repeat("x", 2*int(Patience/time.Second)*slowBytesPerSecond)

func (wordyScheduler) Submit(context.Context, *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	return &wire.SubmitResponse{Id: longText}, nil
}

func (wordyScheduler) Steps(_ *wire.BuildName, stream grpc.ServerStreamingServer[wire.StepsBatch]) error {
	return stream.Send(&wire.StepsBatch{Steps: []*wire.StepLine{{Name: []byte(longText)}}})
}

// dialSlowly serves in memory, so that a test can run on synctest's clock.
func dialSlowly(t *testing.T, service wire.SchedulerServer) wire.SchedulerClient {
	listener, server := bufconn.Listen(slowBytesPerSecond), grpc.NewServer()
	wire.RegisterSchedulerServer(server, service)
	go func() { _ = server.Serve(listener) }() // It fails only once it is stopped.
	conn, err := grpc.NewClient("passthrough:///memory", grpc.WithTransportCredentials(insecure.NewCredentials()),
		rpc.HeedLines(),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := listener.DialContext(ctx)
			return slowConn{conn}, err
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = conn.Close()
		server.Stop()
		time.Sleep(time.Minute) // for the last read
	})
	return wire.NewSchedulerClient(conn)
}

// carrying stands in for failover, which asks the kernel: it tells of a lull once a slowConn has had the time to carry text.
func carrying(t *testing.T, text string) context.Context {
	stops := time.Now().Add(time.Duration(len(text)) * time.Second / slowBytesPerSecond)
	return rpc.WithLull(t.Context(), func() time.Duration { return max(time.Since(stops), 0) })
}

func TestNoTimeoutEndsAnAnswerThatMoves(t *testing.T) {
	for name, call := range map[string]func(context.Context, wire.SchedulerClient) error{
		"answer": func(ctx context.Context, scheduler wire.SchedulerClient) error {
			_, err := unary(ctx, scheduler.Submit, &wire.SubmitRequest{})
			return err
		},
		"listing": func(ctx context.Context, scheduler wire.SchedulerClient) error {
			return drain(ctx, scheduler.Steps, &wire.BuildName{}, func(*wire.StepsBatch) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := call(carrying(t, longText), dialSlowly(t, wordyScheduler{})); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// A haltingScheduler never answers Submit, and sends only the given batches of Steps.
type haltingScheduler struct {
	wire.UnimplementedSchedulerServer
	names []string // one for each batch
	ends  bool
}

func (haltingScheduler) Submit(ctx context.Context, _ *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s haltingScheduler) Steps(_ *wire.BuildName, stream grpc.ServerStreamingServer[wire.StepsBatch]) error {
	for _, name := range s.names {
		if err := stream.Send(&wire.StepsBatch{Steps: []*wire.StepLine{{Name: []byte(name)}}}); err != nil {
			return err
		}
	}
	if !s.ends {
		<-stream.Context().Done()
	}
	return nil
}

func (s haltingScheduler) list(t *testing.T) error {
	return drain(carrying(t, strings.Join(s.names, "")), dialSlowly(t, s).Steps, &wire.BuildName{}, func(*wire.StepsBatch) error { return nil })
}

func TestStalledLeaderIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := unary(t.Context(), dialSlowly(t, haltingScheduler{}).Submit, &wire.SubmitRequest{})
		for i, err := range []error{err, haltingScheduler{}.list(t), haltingScheduler{names: []string{"a", longText}}.list(t)} {
			if !errors.Is(err, ErrStalled) {
				t.Errorf("call %d: got %v, want ErrStalled", i, err)
			}
		}
	})
}

func TestNoTimeoutEndsALaterBatchThatMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := (haltingScheduler{names: []string{"a", longText}, ends: true}).list(t); err != nil {
			t.Error(err)
		}
	})
}
