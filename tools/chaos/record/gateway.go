package record

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/remote"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

const executorFlag = "remote_executor"

// Gateway returns a client that can Act. Its key is written to the directory keys.
// It knows only the gateway that bazelrc names.
func (c Client) Gateway(ctx context.Context, keys string) (Client, error) {
	for began := time.Now(); ; time.Sleep(time.Second) { // a new gateway is not known at once
		e, err := c.once(ctx, Event{Op: OpBazelrc, Args: []string{"--dir", keys}}, false)
		if c.Bazelrc = e.Stdout; err != nil || e.Exit == 0 {
			c.Gateways = []string{remote.Flags(c.Bazelrc)[executorFlag]}
			return c, err
		}
		if time.Since(began) > c.Patience {
			return c, errors.New("quarry bazelrc: " + e.Stderr)
		}
	}
}

// Act makes one call about a job's action, as Bazel would, and fetches all that the result names.
func (c Client) Act(ctx context.Context, op Op, job workload.Job) (Event, error) {
	ctx = remote.InInvocation(ctx, job.Run+c.Site.Name)
	request := Event{Op: op, Subject: job.Name() + job.Flaw, Job: &job}
	return c.atGateway(ctx, request, func(v visit, e *Event) (Action, error) {
		if op == OpUpload {
			err := v.first.Upload(v.ctx, job.Upload())
			if err == nil {
				e.Files = map[string]workload.File{"blob": workload.Describe(workload.KindFile, job.Upload())}
			}
			return Action{}, err
		}
		response, err := v.call(op, job)
		if err == nil {
			e.Files, err = v.fetchResult(response.GetResult())
		}
		return Action{ExitCode: int(response.GetResult().GetExitCode()), Cached: response.GetCachedResult()}, err
	})
}

// ReadBlob fetches a file through a gateway.
func (c Client) ReadBlob(ctx context.Context, file workload.File) error {
	_, err := c.atGateway(ctx, Event{Op: OpRead, Subject: file.Digest}, func(v visit, e *Event) (Action, error) {
		got, err := v.read(&repb.Digest{Hash: strings.TrimPrefix(file.Digest, "sha256:"), SizeBytes: file.Size})
		if err == nil {
			e.Blob = &got
		} else if status.Code(err) == codes.NotFound {
			e.Exit = ExitFailed
		}
		return Action{}, err
	})
	return err
}

// A visit has connections to a client's first gateway and to its next, which is the same if there is no other.
type visit struct {
	ctx         context.Context
	first, next *remote.Client
}

// atGateway records one visit. The error of act is the gateway's answer.
func (c Client) atGateway(ctx context.Context, e Event, act func(visit, *Event) (Action, error)) (Event, error) {
	first, err := c.dial(c.Gateways[0])
	if err != nil {
		return e, err
	}
	defer first.Conn.Close()
	next, err := c.dial(c.Gateways[1%len(c.Gateways)])
	if err != nil {
		return e, err
	}
	defer next.Conn.Close()
	patient, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()

	e.Args, e.Site, e.Final, e.Start = []string{e.Subject, c.Gateways[0]}, c.Site.Name, c.Final, time.Now()
	answer, failed := act(visit{patient, first, next}, &e)
	answer.Code = status.Code(failed).String()
	text, err := json.Marshal(answer)
	e.End, e.Stdout, e.Stderr = time.Now(), string(text), status.Convert(failed).Message()
	if failed != nil && patient.Err() != nil {
		e.Exit = Hung
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		c.Log.Add(e)
	}
	return e, err
}

func (c Client) dial(address string) (*remote.Client, error) {
	var options []grpc.DialOption
	if c.Site.Dial != nil {
		options = append(options, grpc.WithContextDialer(c.Site.Dial))
	}
	flags := remote.Flags(c.Bazelrc)
	flags[executorFlag] = address
	return remote.Dial(flags, options...)
}

func (v visit) call(op Op, job workload.Job) (*repb.ExecuteResponse, error) {
	ctx, gateway := v.ctx, v.first
	var platform *repb.Platform
	if job.Reference != "" {
		platform = &repb.Platform{Properties: []*repb.Platform_Property{{Name: "container-image", Value: job.Reference}}}
	}
	root := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "name", Digest: remote.Digest(job.Name())}}})
	command := remote.Encode(&repb.Command{Arguments: job.Action(), OutputPaths: workload.ActionOutputs})
	action := remote.Encode(&repb.Action{
		CommandDigest: remote.Digest(command), InputRootDigest: remote.Digest(root), Platform: platform,
	})
	digest := remote.Digest(action)
	if op == OpLookUp {
		result, err := gateway.GetActionResult(ctx, &repb.GetActionResultRequest{ActionDigest: digest})
		return &repb.ExecuteResponse{Result: result, CachedResult: err == nil}, err
	}
	for _, blob := range []string{job.Name(), root, command, action} {
		if err := gateway.Upload(ctx, blob); err != nil {
			return nil, err
		}
	}
	if op == OpForge {
		forged := &repb.ActionResult{OutputFiles: []*repb.OutputFile{{Path: "o1", Digest: remote.Digest(job.Name())}}}
		_, err := gateway.UpdateActionResult(ctx, &repb.UpdateActionResultRequest{ActionDigest: digest, ActionResult: forged})
		return nil, err
	}
	execute := gateway.Execute
	if op == OpResume {
		execute = v.resume
	}
	response, err := remote.Await(execute(ctx, &repb.ExecuteRequest{ActionDigest: digest}))
	if err != nil {
		return nil, err
	}
	return response, status.ErrorProto(response.GetStatus())
}

// resume leaves the first gateway when the action is about to run, runs, or has just ended, and turns to the next.
func (v visit) resume(
	ctx context.Context, request *repb.ExecuteRequest, _ ...grpc.CallOption,
) (repb.Execution_ExecuteClient, error) {
	brief, leave := context.WithCancel(ctx)
	defer leave()
	stream, err := v.first.Execute(brief, request)
	if err != nil {
		return nil, err
	}
	operation, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	time.Sleep(rand.N(300 * time.Millisecond))
	leave()
	return v.next.WaitExecution(ctx, &repb.WaitExecutionRequest{Name: operation.GetName()})
}

// fetchResult leaves out what the gateway says that it lacks.
func (v visit) fetchResult(result *repb.ActionResult) (map[string]workload.File, error) {
	files := map[string]workload.File{}
	for _, output := range append(result.GetOutputFiles(), &repb.OutputFile{
		Path: "stdout", Digest: result.GetStdoutDigest(),
	}) {
		if file, err := v.read(output.GetDigest()); err == nil {
			files[output.GetPath()] = file
		} else if status.Code(err) != codes.NotFound {
			return nil, err
		}
	}
	return files, nil
}

func (v visit) read(digest *repb.Digest) (workload.File, error) {
	var data strings.Builder
	stream, err := v.first.Read(v.ctx, &bytestream.ReadRequest{ResourceName: "blobs/" + remote.Path(digest)})
	for err == nil {
		var piece *bytestream.ReadResponse
		piece, err = stream.Recv()
		data.Write(piece.GetData())
	}
	if !errors.Is(err, io.EOF) {
		return workload.File{}, err
	}
	return workload.Describe(workload.KindFile, data.String()), nil
}
