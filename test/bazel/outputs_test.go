package bazel

import (
	"fmt"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestOddOutputs(t *testing.T) {
	t.Parallel()
	each(t, up(t), map[string]func(*testing.T, *harness.Cluster, *session){
		"a failure is told whatever it leaves behind":   oddFailure,
		"a result that no client can read has no entry": unreadableResult,
		"they may lie above the working directory":      outputsAbove,
		"a failure past a limit keeps its exit code":    failurePastALimit,
	})
}

const latin1 = `"$(printf 'caf\351')"`

func oddFailure(t *testing.T, _ *harness.Cluster, s *session) {
	result := s.run(s.action(script("echo why; echo kept > out; mkdir d e; touch d/f e/"+latin1+
		"; mkfifo d/p p; ln -s "+latin1+" l; exit 3", "d", "e", "l", "out", "p"), &repb.Action{})).GetResult()
	equal(t, "the exit code", result.GetExitCode(), 3)
	equal(t, "stdout", s.get(result.GetStdoutDigest()), "why\n")
	equal(t, "the file", s.out(result), "kept\n")
	equal(t, "directories", len(result.GetOutputDirectories()), 1)
	tree := new(repb.Tree)
	harness.Check(t, proto.Unmarshal([]byte(s.get(result.GetOutputDirectories()[0].GetTreeDigest())), tree))
	equal(t, "files beside the pipe", len(tree.GetRoot().GetFiles()), 1)
}

func unreadableResult(t *testing.T, _ *harness.Cluster, s *session) {
	for text, phrase := range map[string]string{
		"mkdir -p out/d; touch out/d/" + latin1: `"caf\xe9" is not UTF-8`,
		"mkdir out; ln -s " + latin1 + " out/l": `"caf\xe9" is not UTF-8`,
		"ln -s " + latin1 + " out":              `"caf\xe9" is not UTF-8`,
		"mkdir out; mkfifo out/p":               `"out/p" is not a file`,
	} {
		action := s.action(script(text, "out"), &repb.Action{})
		_, err := s.try(action, false)
		refused(t, err, codes.FailedPrecondition, `the output "out"`, phrase)
		equal(t, "a look-up", s.lookUp(action), nil)
	}
}

func outputsAbove(t *testing.T, _ *harness.Cluster, s *session) {
	root := remote.Digest("")
	for _, name := range []string{"b", "a"} {
		root = s.put(remote.Encode(&repb.Directory{Directories: []*repb.DirectoryNode{{Name: name, Digest: root}}}))
	}
	leaving := func(paths ...string) *repb.Digest {
		command := script("echo above > ../../gen/f", paths...)
		command.WorkingDirectory = "a/b"
		return s.action(command, &repb.Action{InputRootDigest: root})
	}
	result := s.run(leaving("..", "../../gen/f")).GetResult()
	equal(t, "the file", s.out(result), "above\n")
	equal(t, "its path", result.GetOutputFiles()[0].GetPath(), "../../gen/f")
	equal(t, "the directory's path", result.GetOutputDirectories()[0].GetPath(), "..")
	for _, path := range []string{"../../../f", "../../..", "x/../f", "..//f", "../"} {
		_, err := s.try(leaving(path), false)
		refused(t, err, codes.InvalidArgument, path)
	}
}

func failurePastALimit(t *testing.T, _ *harness.Cluster, s *session) {
	const huge = "echo why >&2; truncate -s 100G out || exit 9; "
	result := s.run(s.action(script(huge+"exit 3", "out"), &repb.Action{})).GetResult()
	equal(t, "the exit code", result.GetExitCode(), 3)
	equal(t, "output files", len(result.GetOutputFiles()), 0)
	contains(t, s.get(result.GetStderrDigest()), "why\n", `the outputs were not kept: with "out"`)

	success := s.action(script(huge+"exit 0", "out"), &repb.Action{})
	_, err := s.try(success, false)
	refused(t, err, codes.ResourceExhausted, `with "out"`)
	equal(t, "a look-up", s.lookUp(success), nil)
}

func TestARunThatALimitEndsKeepsItsStreams(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "1", "--schedulers", "1", "--caches", "1")
	builder := c.Role("builder")[0]
	builder.Kill(t)
	c.AwaitDown(t, builder)
	c.Workspace(t).Shell(fmt.Sprintf(`sed -i '1s/{/{"step_disk_bytes": %d,/' '%s/config/%s.json'`,
		16<<20, c.Dir, builder.Name))
	builder.Restart(t)
	s := open(t, c)
	command := script("echo so far; head -c 20000000 /dev/zero > out", "out")
	response, err := s.try(s.action(command, &repb.Action{}), false)
	refused(t, err, codes.ResourceExhausted, "16 MiB of disk")
	equal(t, "it failed", response.GetResult().GetExitCode() != 0, true)
	equal(t, "stdout", s.get(response.GetResult().GetStdoutDigest()), "so far\n")
}
