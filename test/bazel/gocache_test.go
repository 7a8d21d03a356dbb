package bazel

import (
	"os/exec"
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

// joined returns the client's file of a new credential.
func joined(t *testing.T, c *harness.Cluster, name, role string) string {
	t.Helper()
	w := c.Workspace(t)
	token := strings.TrimSpace(w.Quarry("cluster", "token", name, "--role", role).Expect(t, 0).Stdout)
	w.Quarry("join", token, "-o", "client.json").Expect(t, 0)
	return w.Path("client.json")
}

// goBuild has the real go command make the archive of a package that imports nothing, and checks it.
func goBuild(t *testing.T, w *harness.Workspace, word string) (compiled bool, said string) {
	t.Helper()
	program, err := exec.LookPath("go")
	harness.Check(t, err)
	w.Write("go.mod", "module p\n")
	w.Write("p.go", "package p\nfunc Word() string { return `"+word+"` }\n")
	env := []string{
		"GOCACHEPROG=" + harness.Program(t) + " gocacheprog", "GOCACHE=" + w.Home(), "GOTOOLCHAIN=local",
		"QUARRY_CONFIG=" + w.Config, "XDG_CACHE_HOME=" + w.Home(),
		"GOFLAGS=-trimpath", "GOWORK=off", "HOME=", "XDG_CONFIG_HOME=", // so no telemetry process outlives it
	}
	result := w.StartProgram(env, program, "list", "-x", "-export", "-f", "{{.Export}}").Wait().Expect(t, 0)
	contains(t, w.Shell("cat "+result.Stdout), word)
	return strings.Contains(result.Stderr, "/compile "), result.Stderr
}

func TestGoSharesOnlyWhatATrustedCredentialBuilt(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	ada, robot, admin := joined(t, c, "ada", "user"), joined(t, c, "robot", "ci"), c.Workspace(t)
	machine := func(config string) *harness.Workspace { return harness.NewWorkspace(t).With(config) }
	expect := func(what string, w *harness.Workspace, word string, want bool) {
		t.Helper()
		if compiled, said := goBuild(t, w, word); compiled != want || strings.Contains(said, "quarry:") {
			t.Fatalf("%s: compiled is %v:\n%s", what, compiled, said)
		}
	}
	laptop, runner := machine(ada), machine(robot)
	expect("a user's first build", laptop, "her word", true)
	expect("her second", laptop, "her word", false)
	expect("hers on another machine", machine(ada), "her word", true)
	expect("CI's first build", runner, "its word", true)
	expect("CI's on her machine", laptop, "its word", false)
	equal(t, "the trace", admin.Quarry("trace", "--all", "--json").Expect(t, 0).Stdout, "")
	runner.Quarry("cluster", "token", "eve", "--role", "admin").Expect(t, 77)

	gateway := c.Role("gateway")[0]
	gateway.Kill(t)
	compiled, said := goBuild(t, machine(ada), "its word")
	equal(t, "compiled without a gateway", compiled, true)
	equal(t, "warnings", strings.Count(said, "goes on without the shared cache"), 1)
	c.AwaitDown(t, gateway)
	gateway.Restart(t)
	c.AwaitSynced(t)
	expect("CI's second", runner, "its word", false)
	expect("after the gateway's restart", machine(ada), "its word", false)

	admin.Quarry("cluster", "revoke", "--dir", c.Dir, "robot").Expect(t, 0)
	expect("a revoked writer's", laptop, "its word", true)
}

func TestGoUsesNoDamagedLocalCopy(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	for _, machine := range []*harness.Workspace{c.Workspace(t), c.Workspace(t)} { // the second only fetches
		goBuild(t, machine, "right word")
		machine.Shell("grep -rlZ 'right word' '" + machine.Home() + "/quarry' | xargs -0 sed -i 's/right w/wrong w/'")
		if _, said := goBuild(t, machine, "right word"); strings.Contains(said, "quarry:") {
			t.Fatal(said)
		}
	}
}

func TestGosResultsAreANamespaceOfTheirOwn(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	admin, ada := open(t, c), connect(t, c.Workspace(t).With(joined(t, c, "ada", "user")), c.Role("gateway")[0])
	key, output := content.Sum([]byte("an action")), content.RefOf([]byte("an archive"))
	result := &wire.GoResult{Action: &wire.GoAction{Id: key[:]}, Output: wire.FromRef(output), Made: 7}
	share := func(s *session) error {
		_, err := wire.NewGoCacheClient(s.Conn).ShareGoResult(s.ctx, result)
		return err
	}
	made := func() int64 {
		found, err := wire.NewGoCacheClient(ada.Conn).FindGoResult(ada.ctx, result.GetAction())
		harness.Check(t, err)
		return found.GetMade()
	}
	harness.Check(t, share(admin))
	equal(t, "without its bytes", made(), 0)
	admin.put("an archive")
	equal(t, "with them", made(), 7)
	result.Made = 8
	refused(t, share(ada), codes.PermissionDenied, "may not write")
	result.Output.Size = -1
	refused(t, share(admin), codes.InvalidArgument, "size")
	equal(t, "after the refusals", made(), 7)
	_, err := admin.GetActionResult(admin.ctx, &repb.GetActionResultRequest{ActionDigest: admin.put("an action")})
	refused(t, err, codes.NotFound)
}
