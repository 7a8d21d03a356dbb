package bazel

import (
	"context"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func entries(t *testing.T, w *harness.Workspace) []struct{ ID string } {
	t.Helper()
	return harness.DecodeLines[struct{ ID string }](t, w.JSON(0, "trace", "--all"))
}

func TestAnotherGatewayFinishesAnOperationUnderAnotherLeader(t *testing.T) {
	c, gate := up(t, "--gateways", "2"), harness.NewGate(t)
	w, gateways := c.Workspace(t), c.Role("gateway")
	first, second := connect(t, w, gateways[0]), connect(t, w, gateways[1])
	exits := map[string]int32{}
	for code, action := range map[int32]*repb.Digest{
		0: first.dice(gate.Command(), &repb.Action{DoNotCache: true}),
		5: first.dice(gate.Then("trap 'exit 5' EXIT"), &repb.Action{}),
	} {
		name, _ := first.begin(action)
		exits[name] = code
	}
	harness.Await(t, "both to run", func() bool { return len(gate.Waiting()) == 2 })
	gateways[0].Kill(t)
	streams := map[string]repb.Execution_WaitExecutionClient{}
	for name := range exits {
		stream, err := second.WaitExecution(second.ctx, &repb.WaitExecutionRequest{Name: name})
		harness.Check(t, err)
		streams[name] = stream
	}
	c.AwaitDown(t, gateways[0])
	c.Leader(t).Kill(t)
	keepOpen(t, gate)
	equal(t, "a look-up during the election", second.lookUp(remote.Digest("no action")), nil)
	for name, code := range exits {
		equal(t, "the exit code", second.await(streams[name], nil).GetExitCode(), code)
	}
	harness.Await(t, "both builders to be back", func() bool { return w.Status().Executions >= 2 })
	equal(t, "executions", w.Status().Executions, 2)
}

func TestTheFirstOfTwoResultsWins(t *testing.T) {
	t.Parallel()
	c, gate := up(t), harness.NewGate(t)
	w, one, other := c.Workspace(t), open(t, c), open(t, c)
	action := one.action(script(statusAt(gate)+"; echo "+w.Salt+"$s > out", "out"), &repb.Action{})
	_, first := one.begin(action)
	_, second := other.begin(action)
	late := gate.AwaitArrival()
	paused := c.BuilderOf(t, late)
	paused.Signal(t, syscall.SIGSTOP)
	harness.Await(t, "a second run", func() bool { return len(gate.Waiting()) == 2 })
	// With no leader to stop either, both runs end and report.
	signalSchedulers(t, c, syscall.SIGSTOP)
	paused.Signal(t, syscall.SIGCONT)
	openOtherwise(t, gate)
	gate.Open()
	for _, out := range []string{w.Salt + "137", w.Salt + "143"} {
		awaitStored(t, c, out)
	}
	signalSchedulers(t, c, syscall.SIGCONT)
	out := one.out(one.await(first, nil))
	equal(t, "the other caller's result", other.out(other.await(second, nil)), out)
	harness.Await(t, "a conflict", func() bool { return w.JSON(0, "conflicts").Stdout != "" })
	contains(t, w.JSON(0, "conflicts").Stdout, entries(t, w)[0].ID)
	equal(t, "the entry", one.out(open(t, c).lookUp(action)), out)
}

func signalSchedulers(t *testing.T, c *harness.Cluster, signal syscall.Signal) {
	t.Helper()
	for _, node := range c.Role("scheduler") {
		node.Signal(t, signal)
	}
}

func awaitStored(t *testing.T, c *harness.Cluster, text string) {
	t.Helper()
	w := c.Workspace(t)
	harness.Await(t, "an output to be stored", func() bool {
		return len(slices.DeleteFunc(c.Role("cache"), func(node *harness.Node) bool {
			return w.StartProgram(nil, "grep", "-rq", text, node.Dir).Wait().Code != 0
		})) >= 2
	})
}

// The builder repeats its report to the next leader, which cannot know whether the last one passed it on.
func TestARetryDoesNotGetAFailureFromBeforeAnElection(t *testing.T) {
	t.Parallel()
	c, gate := up(t, "--builders", "1"), harness.NewGate(t)
	w, s, builder := c.Workspace(t), open(t, c), c.Role("builder")[0]
	action := s.action(script(statusAt(gate)+"; echo "+w.Salt+"$s; [ $s = 137 ]"), &repb.Action{})
	first := *s
	ctx, leave := context.WithCancel(s.ctx)
	first.ctx = ctx
	first.begin(action)
	gate.AwaitArrival()
	leader := c.Leader(t)
	signalSchedulers(t, c, syscall.SIGSTOP)
	openOtherwise(t, gate)
	awaitStored(t, c, w.Salt+"143")
	leave()
	builder.Signal(t, syscall.SIGSTOP)
	leader.Kill(t)
	leader.Restart(t)
	signalSchedulers(t, c, syscall.SIGCONT)
	_, retry := s.begin(action)
	for range 3 { // by then its want is most likely with the leader
		equal(t, "a look-up", s.lookUp(action), nil)
	}
	builder.Signal(t, syscall.SIGCONT)
	keepOpen(t, gate)
	equal(t, "the retry's exit code", s.await(retry, nil).GetExitCode(), 0)
}

func TestNoGatewayServesAnEntryInQuarantine(t *testing.T) {
	c := up(t, "--gateways", "2")
	w := c.Workspace(t)
	one, other := open(t, c), connect(t, w, c.Role("gateway")[1])
	action := one.dice("", &repb.Action{})
	bad := one.out(one.run(action).GetResult())
	equal(t, "the other gateway's hit", other.out(other.lookUp(action)), bad)
	w.Quarry("cluster", "quarantine", entries(t, w)[0].ID, "--reason", "a test").Expect(t, 0)
	equal(t, "a look-up", other.lookUp(action), nil)
	good := one.out(one.run(action).GetResult())
	equal(t, "the bad result came back", good == bad, false)
	equal(t, "the successor", other.out(other.lookUp(action)), good)
}

func TestAnEntryWhoseOutputsWereCollectedGetsASuccessor(t *testing.T) {
	c := up(t, "--retention", "7s")
	w, s := c.Workspace(t), open(t, c)
	upload := func() *repb.Digest {
		command := script("mkdir d; od -An -N16 -x /dev/urandom > d/f; cat d/f >&2", "d")
		command.Arguments[3] = w.Salt
		return s.action(command, &repb.Action{})
	}
	action := upload()
	file, asked := s.run(action).GetResult().GetStderrDigest(), s.put(noise(9))
	equal(t, "a hit", s.lookUp(action).GetStderrDigest().GetHash(), file.GetHash())
	before := w.JSON(0, "trace", "--all").Stdout
	harness.Await(t, "the output to be collected", func() bool {
		equal(t, "a blob that is asked about is missing", s.lacks(asked), false)
		return w.Quarry("cat", "sha256:"+file.GetHash()).Code == 1
	})
	w.Quarry("cat", "sha256:"+asked.GetHash()).Expect(t, 0)
	equal(t, "a look-up", s.lookUp(action), nil)
	equal(t, "the output is missing", s.lacks(file), true)
	again := s.run(upload())
	equal(t, "cached", again.GetCachedResult(), false)
	equal(t, "the successor", s.get(s.lookUp(action).GetStderrDigest()), s.get(again.GetResult().GetStderrDigest()))
	equal(t, "entries", len(entries(t, w)), 2)
	contains(t, w.JSON(0, "trace", "--all").Stdout, before)
}

func TestAGatewayForgetsWhatTheCacheHasLost(t *testing.T) {
	c := up(t, "--caches", "1")
	s := open(t, c)
	action := s.dice("", &repb.Action{})
	s.run(action)
	s.out(s.lookUp(action))
	node := c.Role("cache")[0]
	node.Kill(t)
	c.AwaitDown(t, node)
	node.Wipe(t)
	node.Restart(t)
	c.AwaitSynced(t)
	s = open(t, c)
	equal(t, "a look-up", s.lookUp(action), nil)
	equal(t, "the action is missing", s.lacks(action), true)
}

// A miss would not help, since nothing can be stored, and would have the action run again although nothing is lost.
func TestALookUpIsHeldWhileTwoOfThreeCacheNodesAreDead(t *testing.T) {
	t.Parallel()
	c := up(t)
	s, dead := open(t, c), c.Role("cache")[:2]
	action := s.dice("", &repb.Action{})
	out := s.out(s.run(action).GetResult())
	for _, node := range dead {
		node.Kill(t)
		c.AwaitDown(t, node)
	}
	gateway := c.Role("gateway")[0] // it must not answer from memory
	gateway.Kill(t)
	gateway.Restart(t)
	s = open(t, c)
	_, err := s.GetCapabilities(s.ctx, &repb.GetCapabilitiesRequest{}, grpc.WaitForReady(true))
	harness.Check(t, err)
	equal(t, "a look-up of what has no entry", s.lookUp(remote.Digest("no action")), nil)

	var result *repb.ActionResult
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = s.GetActionResult(s.ctx, &repb.GetActionResultRequest{ActionDigest: action})
		ended <- err
	}()
	select {
	case err := <-ended:
		t.Fatalf("the look-up was not held: %v, %v", result, err)
	case <-time.After(10 * time.Second): // past Bazel's retries, and the wait before a presumption
	}
	for _, node := range dead {
		node.Restart(t)
	}
	harness.Check(t, <-ended)
	equal(t, "the hit", s.out(result), out)
}

func TestOnlyTheClustersUsersAreServedUntilTheyAreRevoked(t *testing.T) {
	c, foreign := up(t, "--builders", "0"), up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	w := c.Workspace(t)
	ada := w.With(strings.TrimSpace(w.Quarry("cluster", "add-user", "--dir", c.Dir, "ada").Expect(t, 0).Stdout))
	s := connect(t, ada, c.Role("gateway")[0])
	s.put("hers")
	w.Quarry("cluster", "revoke", "--dir", c.Dir, "ada").Expect(t, 0)
	refused(t, s.Upload(s.ctx, "more"), codes.PermissionDenied, "revoked")
	_, err := s.GetCapabilities(s.ctx, &repb.GetCapabilitiesRequest{})
	refused(t, err, codes.PermissionDenied, "revoked")
	ada.Quarry("bazelrc").Expect(t, 77)

	flags := remote.Flags(w.Quarry("bazelrc").Stdout)
	theirs := remote.Flags(foreign.Workspace(t).Quarry("bazelrc").Stdout)
	flags["tls_client_key"], flags["tls_client_certificate"] = theirs["tls_client_key"], theirs["tls_client_certificate"]
	stranger, err := remote.Dial(flags)
	harness.Check(t, err)
	defer stranger.Conn.Close()
	refused(t, stranger.Upload(s.ctx, "theirs"), codes.Unavailable)
}
