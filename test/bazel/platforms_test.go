package bazel

import (
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAPinsNewImageGivesNoOldHit(t *testing.T) {
	c := up(t)
	w, s := c.Workspace(t), open(t, c)
	const name = "docker://toolchain:latest"
	command := script("read r < /release; echo $r > out", "out")
	byName := s.action(command, on(map[string]string{"container-image": name}))
	for _, release := range []string{"one\n", "two\n"} {
		w.Write("root/release", release)
		w.Shell("cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') root")
		reference := harness.Decode[struct{ Reference string }](t, w.JSON(0, "put", "root")).Reference
		w.Quarry("pin", name, reference).Expect(t, 0)
		byReference := s.action(command, on(map[string]string{"container-image": reference}))
		for _, action := range []*repb.Digest{byName, byReference} {
			equal(t, "a look-up", s.lookUp(action), nil)
			equal(t, "the image's release", s.out(s.run(action).GetResult()), release)
			equal(t, "the hit", s.out(s.lookUp(action)), release)
		}
		w.Quarry("unpin", name).Expect(t, 0)
	}
}

// A builder's limits are part of its image, as its compilers are.
func TestAnUpgradedPoolGivesNoOldHitAlthoughAnotherHasItsOldImage(t *testing.T) {
	testkit.Need(t, "prlimit")
	c := up(t, "--builders", "1")
	w, builder := c.Workspace(t), c.Role("builder")[0]
	file := w.Quarry("cluster", "add-builder", "--dir", c.Dir, "extra", "--platform", "other").Expect(t, 0).Stdout
	w.Start("node", strings.TrimSpace(file))
	harness.Await(t, "the other pool", func() bool { return w.Status().Node("extra").Synced })
	old := open(t, c)
	here, there := old.dice("", &repb.Action{}), old.dice("", on(map[string]string{"Pool": "other"}))
	equal(t, "the other pool's builder", old.run(there).GetResult().GetExecutionMetadata().GetWorker(), "extra")
	stale := old.out(old.run(here).GetResult())

	builder.Kill(t)
	c.AwaitDown(t, builder)
	builder.Argv = append([]string{"prlimit", "--nofile=1000"}, builder.Argv...)
	builder.Restart(t)
	c.AwaitSynced(t)
	s := open(t, c)
	equal(t, "a look-up", s.lookUp(here), nil)
	s.out(s.lookUp(there))
	equal(t, "the earlier invocation's hit", old.out(old.lookUp(here)), stale)
	equal(t, "the old result came back", s.out(s.run(here).GetResult()) == stale, false)
	old.run(old.dice("", &repb.Action{})) // it goes on with the new image
}

func TestAGatewayIsAddedByAFileOrAToken(t *testing.T) {
	c := up(t, "--builders", "0")
	w, first := c.Workspace(t), c.Role("gateway")[0]
	first.Kill(t)
	c.AwaitDown(t, first)
	w.Quarry("bazelrc").Expect(t, 69, "no gateway is up")
	w.Quarry("cluster", "add-gateway", "--dir", c.Dir, "filed", ":80").Expect(t, 2, "HOST:PORT")
	file := w.Quarry("cluster", "add-gateway", "--dir", c.Dir, "filed", first.Listen[0]).Expect(t, 0).Stdout
	token := strings.TrimSpace(w.Quarry("cluster", "token", "joined", "--role", "gateway").Expect(t, 0).Stdout)
	w.Quarry("join", token).Expect(t, 2, "--address")
	w.Quarry("join", token, "--address", first.Listen[0]).Expect(t, 0)
	for name, file := range map[string]string{"filed": strings.TrimSpace(file), "joined": "joined.json"} {
		node := w.Start("node", file)
		harness.Await(t, name+" to be up", func() bool { return w.Status().Node(name).Up })
		connect(t, w, first).put(name)
		node.Terminate().Expect(t, 0)
	}
}
