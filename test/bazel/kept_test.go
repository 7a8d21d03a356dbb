package bazel

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

var forgetful = []string{
	"--schedulers", "1", "--caches", "1", "--gateways", "1", "--builders", "1", "--slots", "1", "--retention", "10s",
}

// outlastRetention returns once all that was not stamped since its start has been collected.
func (s *session) outlastRetention(w *harness.Workspace, meanwhile func()) {
	s.t.Helper()
	for range 2 { // a sweep may not have ended when it has taken the first
		idle := rand.Text()
		s.put(idle)
		harness.Await(s.t, "an idle blob to be collected", func() bool {
			meanwhile()
			time.Sleep(200 * time.Millisecond)
			return w.Quarry("cat", harness.Digest(idle)).Code == 1
		})
	}
}

// inNewImage stores an image, and returns its reference and an action that names it.
func (s *session) inNewImage(w *harness.Workspace) (string, *repb.Digest) {
	s.t.Helper()
	w.Write("image/deep/down/unique", rand.Text())
	image := strings.TrimSpace(w.Quarry("put", "image").Expect(s.t, 0).Stdout)
	platform := &repb.Platform{Properties: []*repb.Platform_Property{{Name: "container-image", Value: image}}}
	return image, s.action(&repb.Command{Arguments: []string{"/tool"}}, &repb.Action{Platform: platform})
}

func TestAnImageIsKeptWhileActionsNameIt(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "cc")
	c := harness.Up(t, forgetful...)
	w, s := c.Workspace(t), open(t, c)
	w.Shell("mkdir image; echo 'int main() { return 0; }' | cc -static -xc - -o image/tool")
	executed, first := s.inNewImage(w)
	s.run(first)
	lookedUp, second := s.inNewImage(w)
	s.run(second)
	_, idle := s.inNewImage(w)
	s.outlastRetention(w, func() {
		s.run(first)
		equal(t, "a hit", s.lookUp(second) != nil, true)
		s.lacks(idle)
	})
	for _, image := range []string{executed, lookedUp} {
		w.Quarry("pin", rand.Text(), image).Expect(t, 0)
	}
	_, err := s.try(idle, false)
	refused(t, err, codes.FailedPrecondition, "quarry put")
}

func TestAWaitingActionKeepsItsInputs(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, forgetful...)
	w, s, gate := c.Workspace(t), open(t, c), harness.NewGate(t)
	s.begin(s.action(script(gate.Command()), new(repb.Action)))
	gate.AwaitArrival()
	inner := s.put(remote.Encode(&repb.Directory{Files: []*repb.FileNode{{Name: "in", Digest: s.put("kept")}}}))
	root := s.put(remote.Encode(&repb.Directory{Directories: []*repb.DirectoryNode{{Name: "d", Digest: inner}}}))
	name, _ := s.begin(s.action(script("cp d/in out", "out"), &repb.Action{InputRootDigest: root}))
	s.outlastRetention(w, func() {})
	gate.Open()
	result := s.await(s.WaitExecution(s.ctx, &repb.WaitExecutionRequest{Name: name}))
	equal(t, "the output", s.out(result), "kept")
}

func TestCacheNodesThatDoNotHearTheLeaderConfirmNothing(t *testing.T) {
	t.Parallel()
	c, network := harness.UpOnNetwork(t, forgetful...)
	s := open(t, c)
	action := s.dice("", new(repb.Action))
	s.run(action)
	network.Cut(c.Names("cache")[0], c.Names("scheduler")...)
	held := func(call func(context.Context) error) bool {
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		return status.Code(call(ctx)) == codes.DeadlineExceeded
	}
	harness.Await(t, "uploads and hits to be held", func() bool {
		return held(func(ctx context.Context) error { return s.Upload(ctx, rand.Text()) }) &&
			held(func(ctx context.Context) error {
				_, err := s.GetActionResult(ctx, &repb.GetActionResultRequest{ActionDigest: action})
				return err
			})
	})
	network.Heal()
	equal(t, "an upload afterwards", s.get(s.put("healed")), "healed")
}
