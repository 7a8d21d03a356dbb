package bazel

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestBazelTakesAResultOfOver4MiB(t *testing.T) {
	bazelPrefix(t)
	testkit.KnownLimit(t, "bazel-takes-4-mib", "exceeds maximum size 4194304")
	w := newCheckout(t, up(t, "--schedulers", "1", "--caches", "1", "--builders", "1"))
	w.Write("many/rule.bzl", `
def _many(ctx):
    outputs = [ctx.actions.declare_file(("x" * 200 + "/") * 10 + str(i)) for i in range(2200)]
    ctx.actions.run_shell(outputs = outputs, command = "cd %s; touch $(seq 0 2199)" % outputs[0].dirname)
    return [DefaultInfo(files = depset(outputs))]

many = rule(_many)
`)
	w.Write("many/BUILD", "load(':rule.bzl', 'many')\nmany(name = 'many')\n")
	if result := w.bazel("build", "//many", "--show_result=0", "--verbose_failures").Wait(); result.Code != 0 {
		t.Fatal(strings.ReplaceAll(result.Stderr, "xx", ""))
	}
}
