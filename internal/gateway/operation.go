package gateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// updateInterval keeps clients and proxies from taking a stream for dead, as some do after a minute.
	updateInterval = 15 * time.Second
	endedBytes     = 32 << 20
	// maxTrailerBytes bounds a call's own status, which is encoded twice within the 8 KiB that clients take.
	maxTrailerBytes = 1 << 10
)

// An operation is all in its name, so any gateway can take it up, and under any leader.
type operation struct {
	action content.Ref
	fresh  bool // it takes no result from the trace
	nonce  string
}

// operations has the responses that no entry holds, by the sum of the name. Without one, the action runs again.
type operations = memo.Table[*repb.ExecuteResponse]

func newOperations() *operations {
	return memo.New(endedBytes, func(response *repb.ExecuteResponse) int64 {
		return weigh(response.GetResult()) + int64(proto.Size(response.GetStatus())+len(response.GetMessage()))
	})
}

// batchMark begins the nonce of a batch operation.
const batchMark = "batch."

func newOperation(action content.Ref, request *repb.ExecuteRequest) operation {
	o := operation{action, request.GetSkipCacheLookup(), rand.Text()}
	if request.GetExecutionPolicy().GetPriority() > 0 {
		o.nonce = batchMark + o.nonce
	}
	return o
}

func (o operation) priority() wire.Priority {
	if strings.HasPrefix(o.nonce, batchMark) {
		return wire.Batch
	}
	return wire.Normal
}

func (o operation) name() string {
	return fmt.Sprintf("operations/%s-%d-%t-%s", o.action.Digest.Hex(), o.action.Size, o.fresh, o.nonce)
}

func parseOperation(name string) (operation, error) {
	if parts := strings.Split(strings.TrimPrefix(name, "operations/"), "-"); len(parts) == 4 && parts[3] != "" {
		action, err := parseRef(parts[0], parts[1])
		if o := (operation{action, parts[2] == "true", parts[3]}); err == nil && o.name() == name {
			return o, nil
		}
	}
	return operation{}, status.Errorf(codes.NotFound, "no operation has the name %.300q", name)
}

// Execute implements repb.ExecutionServer.
func (g *gateway) Execute(request *repb.ExecuteRequest, stream repb.Execution_ExecuteServer) error {
	action, err := toRefBy(request.GetDigestFunction(), request.GetActionDigest())
	if err != nil {
		return err
	}
	return g.operate(stream, newOperation(action, request), false)
}

// WaitExecution implements repb.ExecutionServer.
func (g *gateway) WaitExecution(request *repb.WaitExecutionRequest, stream repb.Execution_WaitExecutionServer) error {
	o, err := parseOperation(request.GetName())
	if err != nil {
		return err
	}
	if response, ended := g.operations.Get(content.Sum([]byte(o.name()))); ended {
		return o.send(stream, response)
	}
	return g.operate(stream, o, true)
}

func (g *gateway) operate(stream repb.Execution_ExecuteServer, o operation, resumed bool) (err error) {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	e := &execution{gateway: g, operation: o, resumed: resumed}
	if e.caller, err = g.identify(ctx); err != nil {
		return err
	}
	if e.job, err = g.load(ctx, o.action); proto.Size(statusOf(err)) > maxTrailerBytes {
		return o.send(stream, &repb.ExecuteResponse{Status: statusOf(err)})
	} else if err != nil {
		return err
	}
	if err := o.send(stream, nil); err != nil {
		return err
	}
	updates := make(chan error, 1)
	first := time.AfterFunc(updateInterval, func() {
		updates <- g.keepUpdating(ctx, stream, o)
		cancel()
	})
	response, err := e.run(ctx)
	if cancel(); !first.Stop() {
		if err := <-updates; err != nil {
			return err
		}
	}
	if err != nil {
		response = &repb.ExecuteResponse{Status: statusOf(err)}
	} else if e.unrecorded {
		g.operations.Replace(content.Sum([]byte(o.name())), response)
	}
	return o.send(stream, response)
}

// keepUpdating returns nil once ctx ends, or else why the stream must.
func (g *gateway) keepUpdating(ctx context.Context, stream repb.Execution_ExecuteServer, o operation) error {
	for {
		if err := g.admit(stream.Context()); err != nil {
			return err
		} else if err := o.send(stream, nil); err != nil || !pause(ctx, updateInterval) {
			return err
		}
	}
}

// send tells of the operation's end, or with nil that it goes on. A gateway does not hear when a builder starts.
func (o operation) send(stream repb.Execution_ExecuteServer, response *repb.ExecuteResponse) (err error) {
	update := &longrunningpb.Operation{Name: o.name(), Done: response != nil}
	about := &repb.ExecuteOperationMetadata{Stage: repb.ExecutionStage_EXECUTING, ActionDigest: fromRef(o.action)}
	if response != nil {
		packed, err := anypb.New(response)
		if err != nil {
			return status.Errorf(codes.FailedPrecondition, "the result cannot be sent: %v", err)
		}
		about.Stage, update.Result = repb.ExecutionStage_COMPLETED, &longrunningpb.Operation_Response{Response: packed}
	}
	if update.Metadata, err = anypb.New(about); err != nil {
		return err
	}
	return stream.Send(update)
}
