package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/rpc/failover/failovertest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const hostileText = "a\x1b]0;title\a\u009b\xff\r"

// cannedScheduler knows a few builds by name.
type cannedScheduler struct {
	wire.UnimplementedSchedulerServer
	interrupt context.CancelFunc
}

func (s cannedScheduler) Watch(request *wire.WatchRequest, stream grpc.ServerStreamingServer[wire.BuildUpdate]) error {
	result := &wire.BuildResult{}
	switch request.GetId() {
	case "empty":
	case "good":
		result.Outputs = wire.FromOutputs([]content.Entry{{Name: "app", Node: content.File(content.Empty, false)}})
	case "bad":
		result.Failure = wire.FromFailure(&step.Failure{Name: step.StepFailed, Step: "a.o", Chain: []string{"app", "a.o"}, Message: hostileText})
	case "slow":
		s.interrupt()
		<-stream.Context().Done()
		return stream.Context().Err()
	case "private":
		return status.Error(codes.PermissionDenied, "not yours")
	default:
		return status.Error(codes.NotFound, "no such build")
	}
	return stream.Send(&wire.BuildUpdate{Result: result})
}

func (cannedScheduler) Status(context.Context, *wire.StatusRequest) (*wire.ClusterStatus, error) {
	return &wire.ClusterStatus{Nodes: []*wire.NodeStatus{
		{Name: "s", Role: "scheduler", Up: true}, {Name: "b1", Role: "builder", Up: true, Executions: 2}, {Name: "b2", Role: "builder"},
	}}, nil
}

func saveClientConfig(t *testing.T, config *cluster.ClientConfig) {
	path := filepath.Join(t.TempDir(), "client.json")
	if err := cluster.WriteFile(path, config); err != nil {
		t.Fatal(err)
	}
	t.Setenv(configVariable, path)
}

// wantRun checks a command's exit code, all of its standard output, and part of its standard error.
func wantRun(ctx context.Context, t *testing.T, line string, code int, stdout, stderr string) {
	t.Helper()
	var out, errs strings.Builder
	got := run(ctx, strings.Fields(line), &out, &errs)
	if got != code || strings.TrimSuffix(out.String(), "\n") != stdout || !strings.Contains(errs.String(), stderr) {
		t.Errorf("quarry %s: exit %d\nstdout: %s\nstderr: %s\nwant exit %d, %s and %s", line, got, &out, &errs, code, stdout, stderr)
	}
}

func TestOutputAndExitCodes(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	c := failovertest.Start(t, cannedScheduler{interrupt: interrupt})
	c.Lead(0, 1)
	saveClientConfig(t, c.Config)
	empty := content.Empty.Digest.String()

	wantRun(ctx, t, "wait empty --json", 0, `{"id":"empty","state":"succeeded","outputs":{}}`, "")
	wantRun(ctx, t, "wait good --json", 0,
		`{"id":"good","state":"succeeded","outputs":{"app":{"digest":"`+empty+`","size":0,"kind":"file","executable":false}}}`, "")
	wantRun(ctx, t, "wait good", 0, "app  file  0 bytes  "+empty, "Build good succeeded")
	wantRun(ctx, t, "wait bad", 1, "", "step_failed\n  step:  a.o\n  chain: app -> a.o\n\n"+`a\u009b\xff`+"\n")
	wantRun(ctx, t, "wait unknown --json", 2, "", "no such build")
	wantRun(ctx, t, "wait private", 77, "", "not yours")
	wantRun(ctx, t, "status --json", 0, `{"leader":"","nodes":[{"name":"s","role":"scheduler","up":true,"synced":false},`+
		`{"name":"b1","role":"builder","up":true,"synced":false,"slots":0,"executions":2},`+
		`{"name":"b2","role":"builder","up":false,"synced":false,"slots":0,"executions":0}],"executions":2}`, "")
	wantRun(ctx, t, "wait slow", 130, "", "quarry cancel slow")

	c.Config.Credential = failovertest.Start(t, cannedScheduler{}).Config.Credential
	saveClientConfig(t, c.Config)
	for _, line := range []string{"wait good", "status", "conflicts", "cat " + content.Digest{1}.String()} {
		wantRun(t.Context(), t, line, 77, "", "credential")
	}
}

func TestUsageErrors(t *testing.T) {
	t.Setenv(configVariable, "")
	for line, message := range map[string]string{
		"biuld":                    "unknown command",
		"build":                    "FILE is missing",
		"build a b":                "unexpected argument",
		"build a --bogus":          "unknown flag",
		"build a^b^c":              "is not FILE or FILE^NAME",
		"build a --detach --local": "--detach cannot",
		"build a -o " + os.DevNull: "not a directory",
		"build absent --local":     "absent",
		"ninja -C out all --json":  "no such file",
		"trace":                    "STEP-ID is missing",
		"trace x --all":            "not both",
		"cat sha256:00":            "not a digest",
		"wait \xff":                "not the id",
		"status":                   "quarry up --dir",
	} {
		wantRun(t.Context(), t, line, 2, "", message)
	}
	t.Setenv(configVariable, filepath.Join(t.TempDir(), "absent.json"))
	wantRun(t.Context(), t, "status", 2, "", "absent.json")
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		if command.Runnable() && !command.Hidden && command.Example == "" {
			t.Errorf("%s has no example", command.Name())
		}
	}
}
