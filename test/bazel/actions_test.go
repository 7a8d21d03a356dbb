package bazel

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestActions(t *testing.T) {
	t.Parallel()
	each(t, up(t), map[string]func(*testing.T, *harness.Cluster, *session){
		"outputs are optional and may be nested": outputs, "streams are whole and separate": streams,
		"skip_cache_lookup leaves the entry": skipCache, "do_not_cache shares nothing": doNotCache,
		"a failure is never replayed": failures, "a timeout has the log so far": timeout,
		"no client writes a result": clientWrites, "missing inputs are all named": missingInputs,
		"bad actions": badActions, "an idle stream has updates, and a deserted action stops": idleStream,
	})
}

func outputs(t *testing.T, _ *harness.Cluster, s *session) {
	inner := remote.Encode(&repb.Directory{
		Files: []*repb.FileNode{{Name: "in", Digest: s.put("input\n")}},
		Directories: []*repb.DirectoryNode{
			{Name: "d", Digest: remote.Digest("")}, {Name: "e", Digest: remote.Digest("")},
		},
	})
	root := remote.Encode(&repb.Directory{Directories: []*repb.DirectoryNode{{Name: "w", Digest: s.put(inner)}}})
	command := script("cp in d/x/f; chmod +x d/x/f; cp -a d/x d/y; ln -s /no/where l", "absent", "d", "d/x/f", "e", "l")
	command.WorkingDirectory = "w"
	action := s.action(command, &repb.Action{InputRootDigest: s.put(root)})
	equal(t, "a look-up before the run", s.lookUp(action), nil)
	response := s.run(action)
	result := response.GetResult()
	equal(t, "cached", response.GetCachedResult(), false)
	equal(t, "the file", s.out(result), "input\n")
	equal(t, "its path", result.GetOutputFiles()[0].GetPath(), "d/x/f")
	equal(t, "executable", result.GetOutputFiles()[0].GetIsExecutable(), true)
	equal(t, "the link", result.GetOutputSymlinks()[0].GetTarget(), "/no/where")
	equal(t, "directories", len(result.GetOutputDirectories()), 2)
	for i, children := range []int{1, 0} {
		directory, tree := result.GetOutputDirectories()[i], new(repb.Tree)
		harness.Check(t, proto.Unmarshal([]byte(s.get(directory.GetTreeDigest())), tree))
		equal(t, "distinct children of "+directory.GetPath(), len(tree.GetChildren()), children)
		equal(t, "subdirectories", len(tree.GetRoot().GetDirectories()), 2*children)
		equal(t, "the root", s.get(directory.GetRootDirectoryDigest()), remote.Encode(tree.GetRoot()))
	}
	equal(t, "the hit is that result", proto.Equal(s.lookUp(action), result), true)
	equal(t, "cached the second time", s.run(action).GetCachedResult(), true)

	whole := s.run(s.action(script("touch f", ""), &repb.Action{})).GetResult().GetOutputDirectories()[0]
	equal(t, "the working directory's path", whole.GetPath(), "")
}

func streams(t *testing.T, _ *harness.Cluster, s *session) {
	command := script("yes out | head -n 2000000; echo $V >&2")
	command.EnvironmentVariables = []*repb.Command_EnvironmentVariable{{Name: "V", Value: "err"}}
	action := s.action(command, &repb.Action{})
	for _, result := range []*repb.ActionResult{s.run(action).GetResult(), s.lookUp(action)} {
		equal(t, "stdout", s.get(result.GetStdoutDigest()), strings.Repeat("out\n", 2_000_000))
		equal(t, "stderr", s.get(result.GetStderrDigest()), "err\n")
	}
}

func skipCache(t *testing.T, _ *harness.Cluster, s *session) {
	action := s.dice("", &repb.Action{})
	first := s.out(s.run(action).GetResult())
	fresh, err := s.try(action, true)
	harness.Check(t, err)
	equal(t, "the old result came back", fresh.GetCachedResult() || s.out(fresh.GetResult()) == first, false)
	equal(t, "the exit code", fresh.GetResult().GetExitCode(), 0)
	equal(t, "the entry", s.out(s.lookUp(action)), first)
}

func doNotCache(t *testing.T, _ *harness.Cluster, s *session) {
	gate := harness.NewGate(t)
	action := s.dice(gate.Command(), &repb.Action{DoNotCache: true})
	name, first := s.begin(action)
	_, second := s.begin(action)
	harness.Await(t, "two runs", func() bool { return len(gate.Waiting()) >= 2 })
	keepOpen(t, gate)
	out := s.out(s.await(first, nil))
	equal(t, "one result for both", s.out(s.await(second, nil)) == out, false)
	equal(t, "a look-up", s.lookUp(action), nil)
	equal(t, "a late wait", s.out(s.await(s.WaitExecution(s.ctx, &repb.WaitExecutionRequest{Name: name}))), out)
}

// keepOpen lets every run through until the test ends.
func keepOpen(t *testing.T, gate *harness.Gate) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, pid := range gate.Waiting() {
				_ = harness.Release(pid) // it may have gone
			}
		}
	}()
}

func failures(t *testing.T, _ *harness.Cluster, s *session) {
	action := s.dice("echo why >&2; trap 'exit 7' EXIT", &repb.Action{})
	result := s.run(action).GetResult()
	equal(t, "the exit code", result.GetExitCode(), 7)
	equal(t, "stderr", s.get(result.GetStderrDigest()), "why\n")
	equal(t, "a look-up", s.lookUp(action), nil)
	equal(t, "it was replayed", s.out(s.run(action).GetResult()) == s.out(result), false)

	result = s.run(s.action(&repb.Command{Arguments: []string{"./no-such-program"}}, &repb.Action{})).GetResult()
	equal(t, "the exit code", result.GetExitCode(), 127)
	contains(t, s.get(result.GetStderrDigest()), "no-such-program")
}

func timeout(t *testing.T, _ *harness.Cluster, s *session) {
	action := s.action(script("echo so far; sleep 600"), &repb.Action{Timeout: durationpb.New(3 * time.Second)})
	response, err := s.try(action, false)
	refused(t, err, codes.DeadlineExceeded)
	equal(t, "stdout", s.get(response.GetResult().GetStdoutDigest()), "so far\n")
	equal(t, "a look-up", s.lookUp(action), nil)
}

func clientWrites(t *testing.T, _ *harness.Cluster, s *session) {
	action := s.dice("", &repb.Action{})
	request := &repb.UpdateActionResultRequest{ActionDigest: action, ActionResult: &repb.ActionResult{}}
	_, err := s.UpdateActionResult(s.ctx, request)
	refused(t, err, codes.PermissionDenied)
	equal(t, "a look-up", s.lookUp(action), nil)
}

func missingInputs(t *testing.T, _ *harness.Cluster, s *session) {
	file, command := noise(50), remote.Encode(script("cp f out", "out"))
	inner := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "g", Digest: s.put(noise(9))}}})
	action := remote.Encode(&repb.Action{
		CommandDigest: remote.Digest(command),
		InputRootDigest: s.put(remote.Encode(&repb.Directory{
			Files:       []*repb.FileNode{{Name: "f", Digest: remote.Digest(file)}},
			Directories: []*repb.DirectoryNode{{Name: "d", Digest: remote.Digest(inner)}},
		})),
	})
	for _, missing := range [][]string{{action}, {command, inner, file}, {inner, file}, {file}} {
		_, err := s.try(remote.Digest(action), false)
		refused(t, err, codes.FailedPrecondition)
		details, _ := status.Convert(err).Details()[0].(*errdetails.PreconditionFailure)
		types := map[string]string{}
		for _, violation := range details.GetViolations() {
			types[violation.GetSubject()] = violation.GetType()
		}
		equal(t, "violations", len(details.GetViolations()), len(missing))
		for _, blob := range missing {
			equal(t, "a violation's type", types["blobs/"+remote.Path(remote.Digest(blob))], "MISSING")
			equal(t, "FindMissingBlobs agrees", s.lacks(remote.Digest(blob)), true)
		}
		s.put(missing[0])
	}
	equal(t, "the output", s.out(s.run(remote.Digest(action)).GetResult()), file)
}

func on(properties map[string]string) *repb.Action {
	platform := new(repb.Platform)
	for _, name := range slices.Sorted(maps.Keys(properties)) {
		platform.Properties = append(platform.Properties, &repb.Platform_Property{Name: name, Value: properties[name]})
	}
	return &repb.Action{Platform: platform}
}

func badActions(t *testing.T, _ *harness.Cluster, s *session) {
	in := func(dir string) *repb.Command {
		return &repb.Command{Arguments: []string{"true"}, WorkingDirectory: dir}
	}
	escaping := remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "../f", Digest: s.put("x")}}})
	for phrase, action := range map[string]*repb.Digest{
		"is no Action":        s.put("\xff\xff"),
		"SHA-256":             remote.Digest(""),
		"names no program":    s.action(&repb.Command{}, &repb.Action{}),
		"NUL":                 s.action(script("a\x00"), &repb.Action{}),
		`"../out"`:            s.action(script("true", "../out"), &repb.Action{}),
		`"/out"`:              s.action(script("true", "/out"), &repb.Action{}),
		`directory ".."`:      s.action(in(".."), &repb.Action{}),
		`"nowhere"`:           s.action(in("nowhere"), &repb.Action{}),
		"timeout":             s.dice("", &repb.Action{Timeout: durationpb.New(-time.Second)}),
		"malformed directory": s.dice("", &repb.Action{InputRootDigest: s.put(escaping)}),
		`"gpu"`:               s.dice("", on(map[string]string{"gpu": "1"})),
		`"Windows"`:           s.dice("", on(map[string]string{"OSFamily": "Windows"})),
	} {
		_, err := s.try(action, false)
		refused(t, err, codes.InvalidArgument, phrase)
	}
	for _, name := range []string{"Pool", "container-image"} {
		_, err := s.try(s.dice("", on(map[string]string{name: "unheard-of"})), false)
		refused(t, err, codes.FailedPrecondition, name, `"unheard-of"`)
	}
	s.run(s.dice("", on(map[string]string{"OSFamily": "Linux", "Pool": "default", "cpus": "2", "memory": "64MiB"})))
	_, err := remote.Await(s.WaitExecution(s.ctx, &repb.WaitExecutionRequest{Name: "operations/1"}))
	refused(t, err, codes.NotFound)
}

func idleStream(t *testing.T, _ *harness.Cluster, s *session) {
	gate := harness.NewGate(t)
	var cancel context.CancelFunc
	s.ctx, cancel = context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	_, stream := s.begin(s.dice(gate.Command(), &repb.Action{}))
	gate.AwaitArrival()
	update, err := stream.Recv()
	harness.Check(t, err)
	equal(t, "done", update.GetDone(), false)
	cancel()
	gate.AwaitEmpty()
}
