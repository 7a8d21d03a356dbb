package bazel

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

// A session is one invocation at one gateway. Its methods end the test on an error, unless they return that.
type session struct {
	*remote.Client
	t   *testing.T
	ctx context.Context
}

func connect(t *testing.T, w *harness.Workspace, gateway *harness.Node) *session {
	t.Helper()
	flags := remote.Flags(w.Quarry("bazelrc").Expect(t, 0).Stdout)
	flags["remote_executor"] = gateway.Listen[0]
	client, err := remote.Dial(flags)
	harness.Check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	t.Cleanup(func() {
		cancel()
		_ = client.Conn.Close()
	})
	return &session{client, t, remote.InInvocation(ctx, rand.Text())}
}

func open(t *testing.T, c *harness.Cluster) *session {
	t.Helper()
	return connect(t, c.Workspace(t), c.Role("gateway")[0])
}

func (s *session) put(blob string) *repb.Digest {
	s.t.Helper()
	harness.Check(s.t, s.Upload(s.ctx, blob))
	return remote.Digest(blob)
}

func (s *session) download(resource string, offset, limit int64) (string, error) {
	stream, err := s.Read(s.ctx, &bytestream.ReadRequest{ResourceName: resource, ReadOffset: offset, ReadLimit: limit})
	var all strings.Builder
	for err == nil {
		var piece *bytestream.ReadResponse
		piece, err = stream.Recv()
		all.Write(piece.GetData())
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return all.String(), err
}

func (s *session) get(digest *repb.Digest) string {
	s.t.Helper()
	blob, err := s.download("blobs/"+remote.Path(digest), 0, 0)
	harness.Check(s.t, err)
	return blob
}

func (s *session) lacks(digest *repb.Digest) bool {
	s.t.Helper()
	found, err := s.FindMissingBlobs(s.ctx, &repb.FindMissingBlobsRequest{BlobDigests: []*repb.Digest{digest}})
	harness.Check(s.t, err)
	return len(found.GetMissingBlobDigests()) > 0
}

// script returns a command that no other test has.
func script(text string, outputs ...string) *repb.Command {
	return &repb.Command{Arguments: []string{"sh", "-c", text, rand.Text()}, OutputPaths: outputs}
}

// action uploads an action, which has no inputs unless it says so.
func (s *session) action(command *repb.Command, action *repb.Action) *repb.Digest {
	s.t.Helper()
	if action.CommandDigest = s.put(remote.Encode(command)); action.GetInputRootDigest() == nil {
		action.InputRootDigest = remote.Digest("")
	}
	return s.put(remote.Encode(action))
}

// dice returns an action whose every run has another output.
func (s *session) dice(before string, action *repb.Action) *repb.Digest {
	s.t.Helper()
	return s.action(script(before+"\nod -An -N16 -x /dev/urandom > out", "out"), action)
}

// try gives an error in the response's status as it does one of the call.
func (s *session) try(action *repb.Digest, fresh bool) (*repb.ExecuteResponse, error) {
	response, err := remote.Await(s.Execute(s.ctx, &repb.ExecuteRequest{ActionDigest: action, SkipCacheLookup: fresh}))
	if err == nil {
		err = status.ErrorProto(response.GetStatus())
	}
	return response, err
}

func (s *session) run(action *repb.Digest) *repb.ExecuteResponse {
	s.t.Helper()
	response, err := s.try(action, false)
	harness.Check(s.t, err)
	return response
}

// begin returns an operation's name and stream.
func (s *session) begin(action *repb.Digest) (string, repb.Execution_ExecuteClient) {
	s.t.Helper()
	stream, err := s.Execute(s.ctx, &repb.ExecuteRequest{ActionDigest: action})
	harness.Check(s.t, err)
	first, err := stream.Recv()
	harness.Check(s.t, err)
	return first.GetName(), stream
}

func (s *session) await(stream repb.Execution_ExecuteClient, err error) *repb.ActionResult {
	s.t.Helper()
	response, err := remote.Await(stream, err)
	harness.Check(s.t, errors.Join(err, status.ErrorProto(response.GetStatus())))
	return response.GetResult()
}

// lookUp returns nil for a miss.
func (s *session) lookUp(action *repb.Digest) *repb.ActionResult {
	s.t.Helper()
	result, err := s.GetActionResult(s.ctx, &repb.GetActionResultRequest{ActionDigest: action})
	if status.Code(err) != codes.NotFound {
		harness.Check(s.t, err)
	}
	return result
}

// out returns a result's one file.
func (s *session) out(result *repb.ActionResult) string {
	s.t.Helper()
	equal(s.t, "output files", len(result.GetOutputFiles()), 1)
	return s.get(result.GetOutputFiles()[0].GetDigest())
}

func refused(t *testing.T, err error, code codes.Code, phrases ...string) {
	t.Helper()
	if status.Code(err) != code {
		t.Fatalf("got %v, want %v %q", err, code, phrases)
	}
	contains(t, status.Convert(err).Message(), phrases...)
}

// each runs cases on one cluster.
func each(t *testing.T, c *harness.Cluster, cases map[string]func(*testing.T, *harness.Cluster, *session)) {
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, c, open(t, c))
		})
	}
}
