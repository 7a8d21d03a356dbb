package record

import (
	"context"
	"encoding/json"
	"errors"
	"io"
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

// Gateway returns a client that can Act. Its key is written to the directory keys.
func (c Client) Gateway(ctx context.Context, keys string) (Client, error) {
	for began := time.Now(); ; time.Sleep(time.Second) { // a new gateway is not known at once
		e, err := c.once(ctx, Event{Op: OpBazelrc, Args: []string{"--dir", keys}}, false)
		if c.Bazelrc = e.Stdout; err != nil || e.Exit == 0 {
			return c, err
		}
		if time.Since(began) > c.Patience {
			return c, errors.New("quarry bazelrc: " + e.Stderr)
		}
	}
}

// Act makes one call about a job's action, as Bazel would, and fetches all that the result names.
func (c Client) Act(ctx context.Context, op Op, job workload.Job) (Event, error) {
	var options []grpc.DialOption
	if c.Site.Dial != nil {
		options = append(options, grpc.WithContextDialer(c.Site.Dial))
	}
	gateway, err := remote.Dial(remote.Flags(c.Bazelrc), options...)
	if err != nil {
		return Event{}, err
	}
	defer gateway.Conn.Close()
	patient, cancel := context.WithTimeout(remote.InInvocation(ctx, job.Run+c.Site.Name), c.Patience)
	defer cancel()

	e := Event{Op: op, Subject: job.Name() + job.Flaw, Job: &job, Site: c.Site.Name, Final: c.Final, Start: time.Now()}
	response, failed := call(patient, gateway, op, job)
	if result := response.GetResult(); failed == nil {
		e.Files, failed = fetchResult(patient, gateway, result)
	}
	answer, err := json.Marshal(Action{
		Code: status.Code(failed).String(), ExitCode: int(response.GetResult().GetExitCode()),
		Cached: response.GetCachedResult(),
	})
	e.End, e.Args, e.Stdout, e.Stderr = time.Now(), []string{e.Subject}, string(answer), status.Convert(failed).Message()
	if failed != nil && e.Took() >= c.Patience {
		e.Exit = Hung
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		c.Log.Add(e)
	}
	return e, err
}

func call(ctx context.Context, gateway *remote.Client, op Op, job workload.Job) (*repb.ExecuteResponse, error) {
	root := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "name", Digest: remote.Digest(job.Name())}}})
	command := remote.Encode(&repb.Command{Arguments: job.Action(), OutputPaths: workload.ActionOutputs})
	action := remote.Encode(&repb.Action{CommandDigest: remote.Digest(command), InputRootDigest: remote.Digest(root)})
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
	response, err := remote.Await(gateway.Execute(ctx, &repb.ExecuteRequest{ActionDigest: digest}))
	if err != nil {
		return nil, err
	}
	return response, status.ErrorProto(response.GetStatus())
}

// fetchResult leaves out what the gateway says that it lacks.
func fetchResult(
	ctx context.Context, gateway *remote.Client, result *repb.ActionResult,
) (map[string]workload.File, error) {
	files := map[string]workload.File{}
	for _, output := range append(result.GetOutputFiles(), &repb.OutputFile{
		Path: "stdout", Digest: result.GetStdoutDigest(),
	}) {
		var data strings.Builder
		stream, err := gateway.Read(ctx, &bytestream.ReadRequest{ResourceName: "blobs/" + remote.Path(output.GetDigest())})
		for err == nil {
			var piece *bytestream.ReadResponse
			piece, err = stream.Recv()
			data.Write(piece.GetData())
		}
		if errors.Is(err, io.EOF) {
			files[output.GetPath()] = workload.Describe(workload.KindFile, data.String())
		} else if status.Code(err) != codes.NotFound {
			return nil, err
		}
	}
	return files, nil
}
