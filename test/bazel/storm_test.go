package bazel

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

// Clients never repeat a call here, so each must be held through the fault.
func TestUnderFaultsEveryCallerGetsOneResultThatCanBeFetched(t *testing.T) {
	c := up(t, "--gateways", "2", "--builders", "3")
	var done atomic.Int64
	var calm atomic.Bool
	var results sync.Map
	var clients errgroup.Group
	defer calm.Store(true)
	for i := range 8 {
		s := connect(t, c.Workspace(t), c.Role("gateway")[i%2])
		clients.Go(func() error {
			defer calm.Store(true)
			for ; !calm.Load(); done.Add(1) {
				n := done.Load()/4 - rand.Int64N(8)
				out, err := s.outcome(n)
				if first, _ := results.LoadOrStore(n, out); err != nil || first != out {
					return fmt.Errorf("action %d gave %q, and then %q: %w", n, first, out, err)
				}
			}
			return nil
		})
	}
	progress := func() {
		goal := done.Load() + 100
		harness.Await(t, "actions to end", func() bool { return done.Load() > goal || calm.Load() })
	}
	for round, role := range []string{"scheduler", "cache", "builder", "scheduler", "cache"} {
		progress()
		node := c.Role(role)[rand.IntN(3)]
		if role == "scheduler" {
			node = c.Leader(t)
		}
		if round > 2 {
			node.Signal(t, syscall.SIGSTOP)
			progress()
		}
		node.Kill(t)
		c.AwaitDown(t, node)
		node.Wipe(t)
		progress()
		node.Restart(t)
		c.AwaitSynced(t)
	}
	calm.Store(true)
	harness.Check(t, clients.Wait())
}

// outcome returns the output of the action with that number, which differs from run to run.
func (s *session) outcome(n int64) (string, error) {
	command := remote.Encode(&repb.Command{
		Arguments:   []string{"sh", "-c", "od -An -N16 -x /dev/urandom > out", fmt.Sprint(n)},
		OutputPaths: []string{"out"},
	})
	action := remote.Encode(&repb.Action{CommandDigest: remote.Digest(command), InputRootDigest: remote.Digest("")})
	result, err := s.GetActionResult(s.ctx, &repb.GetActionResultRequest{ActionDigest: remote.Digest(action)})
	if status.Code(err) == codes.NotFound {
		unsent := cmp.Or(s.Upload(s.ctx, command), s.Upload(s.ctx, action))
		response, failed := s.try(remote.Digest(action), false)
		result, err = response.GetResult(), cmp.Or(unsent, failed)
	}
	if err != nil || len(result.GetOutputFiles()) != 1 {
		return "", fmt.Errorf("the result %v: %w", result, err)
	}
	return s.download("blobs/"+remote.Path(result.GetOutputFiles()[0].GetDigest()), 0, 0)
}
