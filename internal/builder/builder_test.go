package builder

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestMain(m *testing.M) {
	sandbox.Main()
	os.Exit(m.Run())
}

var machineWatcher = sync.OnceValues(func() (*image.Watcher, error) {
	return image.Watch(context.Background(), image.Options{})
})

// A lateWatcher does not tell that the system is changing until it is asked.
type lateWatcher struct {
	*image.Watcher
	outdated *atomic.Bool
}

func (w lateWatcher) Current() *image.System {
	if w.outdated.Load() {
		return nil
	}
	return w.Watcher.Current()
}

type leaderStream struct {
	pieces wire.Dispatch_WorkServer
	hangUp chan struct{}
}

func (s leaderStream) Send(message *wire.LeaderMessage) error {
	return wire.SendInPieces(s.pieces, message)
}

func (s leaderStream) Recv() (*wire.BuilderMessage, error) {
	message := &wire.BuilderMessage{}
	return message, wire.ReceivePieces(s.pieces, message, func() {})
}

// A farm is a real builder, whose leader and store are the test.
type farm struct {
	wire.UnimplementedDispatchServer
	contenttest.Store
	t          *testing.T
	builder    *builder
	streams    chan leaderStream
	stream     leaderStream
	image      content.Digest
	uploads    atomic.Int32
	returnable bool                 // of its leases
	cut        atomic.Bool          // from the cache
	outdated   atomic.Bool          // its image
	hello      *wire.BuilderMessage // the first of the first stream
}

func (f *farm) Work(stream wire.Dispatch_WorkServer) error {
	held := leaderStream{stream, make(chan struct{})}
	f.streams <- held
	select {
	case <-held.hangUp:
	case <-stream.Context().Done():
	}
	return nil
}

func (f *farm) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	_, err := f.Store.Upload(ctx, bundle, roots)
	receipt := content.Receipt{Node: "cache", Incarnation: uint64(f.uploads.Add(1))}
	return &content.Upload{Receipts: []content.Receipt{receipt}}, err
}

func (f *farm) reach(context.Context) error {
	if f.cut.Load() {
		return content.ErrUnavailable
	}
	return nil
}

func (f *farm) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	if f.cut.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return f.Store.Fetch(ctx, refs, receive)
}

func startFarm(t *testing.T, dir string) *farm {
	f := &farm{t: t, streams: make(chan leaderStream, 16)}
	listener, server := bufconn.Listen(1<<20), grpc.NewServer()
	wire.RegisterDispatchServer(server, f)
	go func() { _ = server.Serve(listener) }()
	conn, err := grpc.NewClient(
		"passthrough:leader",
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(
			func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
		),
	)
	f.check(err)
	watcher, err := machineWatcher()
	f.check(err)
	config := &cluster.NodeConfig{
		Dir:        dir,
		Platform:   "default",
		Slots:      2,
		CacheBytes: 1 << 30,
		Unguarded:  sandbox.CanGuard() != nil,
	}
	b := newBuilder(config, f, lateWatcher{watcher, &f.outdated})
	f.builder = b
	ended := make(chan error)
	go func() {
		ended <- b.run(t.Context(), f.reach, func(ctx context.Context) error { return b.converse(ctx, conn) })
	}()
	t.Cleanup(func() {
		f.check(errors.Join(<-ended, conn.Close()))
		server.Stop()
	})
	f.hello = f.accept()
	f.image = wire.ToDigest(f.hello.GetState().GetImage())
	return f
}

func (f *farm) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// accept takes the builder's next stream, and returns its first message.
func (f *farm) accept() *wire.BuilderMessage {
	select {
	case f.stream = <-f.streams:
	case <-time.After(time.Minute):
		f.t.Fatal("the builder did not connect")
	}
	return f.await(func(*wire.BuilderMessage) bool { return true })
}

func (f *farm) await(wanted func(*wire.BuilderMessage) bool) *wire.BuilderMessage {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		message, err := f.stream.Recv()
		f.check(err)
		f.check(f.stream.Send(&wire.LeaderMessage{}))
		if wanted(message) {
			return message
		}
	}
	f.t.Fatal("the builder never said so")
	return nil
}

func (f *farm) report() *wire.Report {
	f.t.Helper()
	return f.await(func(m *wire.BuilderMessage) bool { return len(m.GetReports()) > 0 }).GetReports()[0]
}

func (f *farm) awaitHealth(well bool) {
	f.t.Helper()
	f.await(func(m *wire.BuilderMessage) bool { return (m.GetState().GetProblem() == "") == well })
}

func (f *farm) lease(serial uint64, script string, inputs ...content.Mount) *wire.LeaseName {
	command := (&step.Command{
		Platform: "default", CPUs: 1, Timeout: time.Hour, Run: []string{"sh", "-ec", script}, Outputs: []step.Output{{Name: "out", Path: "out"}},
	}).Encode()
	root, _, err := content.Merge(inputs, nil)
	f.check(err)
	id, name := step.Identify(command, root.Digest, step.System(f.image, inputs)), &wire.LeaseName{Term: 1, Serial: serial}
	f.check(f.stream.Send(&wire.LeaderMessage{Leases: []*wire.Lease{
		{
			Name:       name,
			Id:         id[:],
			Command:    []byte(command),
			Image:      f.image[:],
			Inputs:     wire.FromMounts(inputs),
			Returnable: f.returnable,
		},
	}}))
	return name
}

func (f *farm) acknowledge(name *wire.LeaseName, stale bool) {
	f.check(f.stream.Send(&wire.LeaderMessage{Acknowledgements: []*wire.Acknowledgement{{Name: name, Stale: stale}}}))
}

func (f *farm) requireFault(cause wire.Fault_Cause) *wire.Fault {
	f.t.Helper()
	report := f.report()
	if report.GetFault() == nil || report.GetFault().GetCause() != cause {
		f.t.Fatalf("got %v, want %v", report, cause)
	}
	return report.GetFault()
}

func (f *farm) requireWorking() {
	f.t.Helper()
	f.awaitHealth(true)
	if f.lease(99, ": >out"); f.report().GetSuccess() == nil {
		f.t.Fatal("the builder runs no step")
	}
}

// requireRecovery follows a fault of the builder's own. It may report that before it calls itself sick, and then hands
// back one more step.
func (f *farm) requireRecovery() {
	f.t.Helper()
	f.awaitHealth(true)
	f.lease(98, ": >out")
	if report := f.report(); report.GetSuccess() == nil && report.GetFault().GetCause() != wire.Fault_CAUSE_BUILDER {
		f.t.Fatalf("got %v, want a success or a fault of the builder", report)
	}
	f.requireWorking()
}

func TestWorkOutlivesAStream(t *testing.T) {
	f := startFarm(t, t.TempDir())
	slow := f.lease(1, "sleep 600")
	f.lease(2, ": >out")
	f.report()
	close(f.stream.hangUp)
	if first := f.accept(); len(first.GetRunning()) != 2 || len(first.GetReports()) > 0 ||
		len(first.GetPadding()) < wire.PacketBytes ||
		f.report().GetSuccess() == nil {
		t.Fatalf("restated %v", first)
	}
	f.await(func(m *wire.BuilderMessage) bool { return m.GetState().GetExecutions() == 2 })
	f.check(f.stream.Send(&wire.LeaderMessage{Aborts: []*wire.LeaseName{slow}}))
	f.requireFault(wire.Fault_CAUSE_ABORTED)
}

func TestASilentLeaderIsLeft(t *testing.T) {
	f := startFarm(t, t.TempDir())
	f.accept()
	f.requireWorking()
}

func TestStaleReceiptsAreReplacedWithoutARerun(t *testing.T) {
	f := startFarm(t, t.TempDir())
	name := f.lease(1, "head -c 32 /dev/urandom >out")
	output := wire.ToOutputs(f.report().GetSuccess().GetOutputs())[0]
	f.Delete(output.Digest)
	f.acknowledge(name, true)
	again := f.report().GetSuccess()
	if _, stored := f.Get(
		output.Digest,
	); !stored || wire.ToOutputs(again.GetOutputs())[0] != output ||
		again.GetReceipts()[0].GetIncarnation() != 2 {
		t.Fatalf("stored: %v, reported %v", stored, again)
	}
}

func TestABuilderThatIsCutOffSaysSoAndGivesBackWhatIsRecalled(t *testing.T) {
	f := startFarm(t, t.TempDir())
	running := f.lease(1, "sleep 600")
	f.await(func(m *wire.BuilderMessage) bool { return m.GetState().GetExecutions() == 1 })
	f.cut.Store(true)
	staging := f.lease(2, ": >out", content.Mount{Path: "in", Node: content.File(f.Put([]byte("source")), false)})
	f.await(func(m *wire.BuilderMessage) bool {
		if len(m.GetReports()) > 0 {
			t.Fatalf("unasked, it reported %v", m.GetReports())
		}
		return m.GetState().GetCutOff()
	})
	aborted := 0
	f.await(func(m *wire.BuilderMessage) bool {
		f.check(f.stream.Send(&wire.LeaderMessage{Recalls: []*wire.LeaseName{running, staging}}))
		for _, report := range m.GetReports() {
			if aborted++; report.GetFault().GetCause() != wire.Fault_CAUSE_ABORTED {
				t.Errorf("got %v", report)
			}
		}
		return aborted == 2
	})
	f.cut.Store(false)
	f.await(func(m *wire.BuilderMessage) bool { return !m.GetState().GetCutOff() })
	f.requireWorking()
}

func TestAReturnableStepIsGivenBackUnaskedOverABadLink(t *testing.T) {
	f := startFarm(t, t.TempDir())
	f.returnable = true
	f.cut.Store(true)
	f.lease(1, ": >out", content.Mount{Path: "in", Node: content.File(f.Put([]byte("source")), false)})
	f.requireFault(wire.Fault_CAUSE_ABORTED)
}

func TestAPrefetchedInputNeedsNoCacheLater(t *testing.T) {
	f := startFarm(t, t.TempDir())
	input := content.Mount{Path: "in", Node: content.File(f.Put([]byte("source")), false)}
	absent := content.Mount{Path: "in", Node: content.File(content.RefOf([]byte("absent")), false)}
	f.check(f.stream.Send(&wire.LeaderMessage{Prefetches: []*wire.Prefetch{
		{
			Serial: 1,
			Inputs: wire.FromMounts([]content.Mount{input}),
		},
		{Serial: 2, Inputs: wire.FromMounts([]content.Mount{absent})},
	}}))
	ended := 0
	f.await(func(m *wire.BuilderMessage) bool { ended += len(m.GetPrefetched()); return ended == 2 })
	f.Delete(input.Node.Digest)
	if f.lease(1, "grep source in >out", input); f.report().GetSuccess() == nil {
		t.Error("the step did not run")
	}
}

func TestTheLeaderHearsOfAChangedImageWithTheStepThatMetIt(t *testing.T) {
	f := startFarm(t, t.TempDir())
	f.outdated.Store(true) // and no watcher has told the builder yet
	f.lease(1, ": >out")
	message := f.await(func(m *wire.BuilderMessage) bool { return len(m.GetReports()) > 0 })
	if message.GetReports()[0].GetFault().GetCause() != wire.Fault_CAUSE_IMAGE_CHANGED ||
		len(message.GetState().GetImage()) > 0 {
		t.Errorf("it reported %v with the image %x", message.GetReports(), message.GetState().GetImage())
	}
}

func TestAStepWithAnImageIsTakenUnderAnotherSystemButNotAnotherBehaviour(t *testing.T) {
	f := startFarm(t, t.TempDir())
	empty := content.Mount{Path: content.ImagePath, Node: content.Node{Ref: content.Empty, Kind: content.KindDirectory}}
	f.image[0]++
	f.lease(1, ": >out")
	f.requireFault(wire.Fault_CAUSE_IMAGE_CHANGED)
	f.lease(2, ": >out", empty)
	if report := f.report(); !strings.Contains(string(report.GetFailure().GetMessage()), "could not start") {
		t.Errorf("in an image with no shell, got %v", report)
	}
	f.image[len(f.image)-1]++
	f.lease(3, ": >out", empty)
	f.requireFault(wire.Fault_CAUSE_IMAGE_CHANGED)
}

func TestMissingInputsAreNamed(t *testing.T) {
	f := startFarm(t, t.TempDir())
	lost := content.RefOf([]byte("lost"))
	f.lease(1, ": >out", content.Mount{Path: "in", Node: content.File(lost, false)})
	if missing := f.requireFault(wire.Fault_CAUSE_INPUTS_MISSING).
		GetMissing(); len(missing) != 1 ||
		wire.ToRef(missing[0]) != lost {
		t.Errorf("missing: %v", missing)
	}
}

func TestABuilderWhoseDiskVanishesHandsBackItsStepsAndRecovers(t *testing.T) {
	parent := t.TempDir()
	f := startFarm(t, parent+"/builder")
	f.lease(1, "sleep 600")
	f.await(func(m *wire.BuilderMessage) bool { return m.GetState().GetExecutions() == 1 })
	f.check(os.Rename(parent+"/builder", parent+"/gone"))
	t.Cleanup(func() { f.check(sandbox.Unlock(parent)) })
	f.requireFault(wire.Fault_CAUSE_BUILDER)
	f.requireWorking()
}

// The test runs again in namespaces of its own, where it can mount a small disk.
func TestAFullDiskIsNotBlamedOnTheStep(t *testing.T) {
	const inside = "QUARRY_TEST_SMALL_DISK"
	dir := os.Getenv(inside)
	if dir == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), inside+"="+t.TempDir())
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		}
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	if err := syscall.Mount("small", dir, "tmpfs", 0, "size=16m"); err != nil {
		t.Fatal(err)
	}
	f, filler := startFarm(t, dir), filepath.Join(dir, "filler")
	f.check(os.WriteFile(filler, make([]byte, 15<<20), 0o600))
	f.lease(2, ": >out", content.Mount{Path: "in", Node: content.File(f.Put(make([]byte, 3<<20)), false)})
	f.requireFault(wire.Fault_CAUSE_BUILDER)
	f.check(os.Remove(filler))
	for serial := uint64(3); ; serial++ { // until the last fault has run its course
		f.awaitHealth(true)
		if f.lease(serial, ": >out"); f.report().GetSuccess() != nil {
			return
		}
	}
}

func TestEmptyingABuildersDirectoryCutsNoOutputShort(t *testing.T) {
	dir := t.TempDir()
	f := startFarm(t, dir)
	f.lease(1, "echo first >out; sleep 1; echo last >>out")
	f.await(func(m *wire.BuilderMessage) bool { return m.GetState().GetExecutions() == 1 })
	for range 20 {
		_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				_ = os.Remove(path) // the builder's own test of its disk may be quicker
			}
			return nil
		})
		time.Sleep(10 * time.Millisecond)
	}
	report := f.report()
	if success := report.GetSuccess(); success != nil &&
		wire.ToOutputs(success.GetOutputs())[0].Ref != content.RefOf([]byte("first\nlast\n")) ||
		report.GetFailure() != nil {
		t.Errorf("got %v", report)
	}
	f.requireRecovery()
}
