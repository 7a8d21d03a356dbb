package bazel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

// typed returns an action in the form of version 2.0, which declares the file "f" and the directory "d".
//
//nolint:staticcheck // that version has only the fields that are now deprecated
func (s *session) typed(text string) *repb.Digest {
	command := script(text)
	command.OutputFiles, command.OutputDirectories = []string{"f"}, []string{"d"}
	return s.action(command, new(repb.Action))
}

//nolint:staticcheck // as above
func checkTypedLinks(t *testing.T, _ *harness.Cluster, s *session) {
	action := s.typed("touch x; mkdir y; ln -s x f; ln -s y d")
	for _, result := range []*repb.ActionResult{s.run(action).GetResult(), s.lookUp(action), s.run(action).GetResult()} {
		var told []string
		for _, links := range [][]*repb.OutputSymlink{result.GetOutputFileSymlinks(), result.GetOutputDirectorySymlinks()} {
			equal(t, "links of one kind", len(links), 1)
			told = append(told, links[0].GetPath(), links[0].GetTarget())
		}
		equal(t, "the links", strings.Join(told, " "), "f x d y")
		equal(t, "links for later versions", len(result.GetOutputSymlinks()), 2)
	}
}

// reclient sends output_paths, but takes links only from the fields of version 2.0.
//
//nolint:staticcheck // as above
func checkUntypedLinks(t *testing.T, _ *harness.Cluster, s *session) {
	command := script("touch x; mkdir y; ln -s x f; ln -s y d; ln -s nowhere n", "d", "f", "n")
	action := s.action(command, new(repb.Action))
	paths := func(links []*repb.OutputSymlink) (all string) {
		for _, link := range links {
			all += link.GetPath() + ">" + link.GetTarget() + " "
		}
		return all
	}
	for _, result := range []*repb.ActionResult{s.run(action).GetResult(), s.lookUp(action)} {
		equal(t, "links", paths(result.GetOutputSymlinks()), "d>y f>x n>nowhere ")
		equal(t, "links to files", paths(result.GetOutputFileSymlinks()), "f>x n>nowhere ")
		equal(t, "links to directories", paths(result.GetOutputDirectorySymlinks()), "d>y ")
	}
}

func checkTimes(t *testing.T, _ *harness.Cluster, s *session) {
	for _, text := range []string{"sleep 1", "sleep 1; false"} {
		before := time.Now()
		about := s.run(s.action(script(text), new(repb.Action))).GetResult().GetExecutionMetadata()
		borders := []time.Time{
			before, about.GetQueuedTimestamp().AsTime(), about.GetWorkerStartTimestamp().AsTime(),
			about.GetInputFetchStartTimestamp().AsTime(), about.GetInputFetchCompletedTimestamp().AsTime(),
			about.GetExecutionStartTimestamp().AsTime(), about.GetExecutionCompletedTimestamp().AsTime(),
			about.GetOutputUploadStartTimestamp().AsTime(), about.GetOutputUploadCompletedTimestamp().AsTime(),
			about.GetWorkerCompletedTimestamp().AsTime(), time.Now(),
		}
		if !slices.IsSortedFunc(borders, time.Time.Compare) || borders[6].Sub(borders[5]) < time.Second {
			t.Errorf("%q began at %v, and its times are %v", text, before, about)
		}
	}
}

func checkWrongKinds(t *testing.T, s *session, texts ...string) {
	for _, text := range texts {
		action := s.typed(text)
		for range 2 {
			_, err := s.try(action, false)
			refused(t, err, codes.FailedPrecondition, "is declared as a")
			equal(t, "a look-up after "+text, s.lookUp(action), nil)
		}
	}
}

func TestEveryOfferedVersionOfTheAPIIsFollowed(t *testing.T) {
	t.Parallel()
	each(t, up(t), map[string]func(*testing.T, *harness.Cluster, *session){
		"links":                     checkTypedLinks,
		"links of no declared kind": checkUntypedLinks,
		"times":                     checkTimes,
		"wrong kinds": func(t *testing.T, _ *harness.Cluster, s *session) {
			checkWrongKinds(t, s, "mkdir f", "touch d", "mkdir x; ln -s x f", "touch x; ln -s x y; ln -s /build/y d")
			equal(t, "a failure's exit code", s.run(s.typed("mkdir f; exit 3")).GetResult().GetExitCode(), 3)
		},
		"a wrong kind runs again": func(t *testing.T, _ *harness.Cluster, s *session) {
			gate := harness.NewGate(t)
			action := s.typed(gate.Then("mkdir f"))
			for range 2 {
				_, stream := s.begin(action)
				gate.Open()
				response, err := remote.Await(stream, nil)
				refused(t, cmp.Or(err, status.ErrorProto(response.GetStatus())), codes.FailedPrecondition)
			}
		},
		"node properties": func(t *testing.T, _ *harness.Cluster, s *session) {
			command := script("touch out", "out")
			command.OutputNodeProperties = []string{"mtime"}
			_, err := s.try(s.action(command, new(repb.Action)), false)
			refused(t, err, codes.InvalidArgument, "mtime")
		},
		"priorities": func(t *testing.T, _ *harness.Cluster, s *session) {
			offer, err := s.GetCapabilities(s.ctx, new(repb.GetCapabilitiesRequest))
			harness.Check(t, err)
			for _, offered := range []*repb.PriorityCapabilities{
				offer.GetCacheCapabilities().GetCachePriorityCapabilities(),
				offer.GetExecutionCapabilities().GetExecutionPriorityCapabilities(),
			} {
				ranges := offered.GetPriorities()
				equal(t, "ranges", len(ranges), 1)
				equal(t, "it is wide", ranges[0].GetMinPriority() < -1e9 && ranges[0].GetMaxPriority() > 1e9, true)
			}
		},
		"many violations": func(t *testing.T, c *harness.Cluster, s *session) {
			root := new(repb.Directory)
			for i := range 500 {
				name := fmt.Sprintf("never uploaded %03d", i)
				root.Files = append(root.Files, &repb.FileNode{Name: name, Digest: remote.Digest(name)})
			}
			action := &repb.Action{CommandDigest: remote.Digest("absent"), InputRootDigest: s.put(remote.Encode(root))}
			flags := remote.Flags(c.Workspace(t).Quarry("bazelrc").Stdout)
			likeJava, err := remote.Dial(flags, grpc.WithMaxHeaderListSize(8<<10))
			harness.Check(t, err)
			defer likeJava.Conn.Close()
			s.Client = likeJava
			_, err = s.try(s.put(remote.Encode(action)), false)
			refused(t, err, codes.FailedPrecondition)
			listed, _ := status.Convert(err).Details()[0].(*errdetails.PreconditionFailure)
			equal(t, "violations", len(listed.GetViolations()), 501)
		},
		"a pool that is newer than the invocation": func(t *testing.T, c *harness.Cluster, s *session) {
			w, action := c.Workspace(t), s.dice("", on(map[string]string{"Pool": "late"}))
			equal(t, "a look-up", s.lookUp(action), nil)
			file := w.Quarry("cluster", "add-builder", "--dir", c.Dir, "extra", "--platform", "late").Expect(t, 0).Stdout
			w.Start("node", strings.TrimSpace(file))
			harness.Await(t, "the pool", func() bool { return w.Status().Node("extra").Synced })
			s.run(action)
		},
	})
}

func TestAGatewayWorksAmongTheLastReleasesNodes(t *testing.T) {
	t.Parallel()
	c := harness.UpWith(t, harness.ProgramAt(t, harness.LastRelease), harness.TempDir(t),
		"--schedulers", "1", "--caches", "1", "--builders", "1", "--gateways", "1")
	s, gateway := open(t, c), c.Role("gateway")[0]
	action := s.typed("date +%N >f; mkdir d")
	before := s.run(action).GetResult().GetOutputFiles()[0].GetDigest().GetHash()
	gateway.Kill(t)
	c.AwaitDown(t, gateway)
	gateway.Argv[0] = harness.Program(t)
	gateway.Restart(t)
	c.AwaitSynced(t)
	s = open(t, c)
	equal(t, "the old result", s.lookUp(action).GetOutputFiles()[0].GetDigest().GetHash(), before)
	checkTypedLinks(t, c, s)
	checkWrongKinds(t, s, "mkdir f", "touch d")
}
