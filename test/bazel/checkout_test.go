// Package bazel tries the gateway from outside: with Bazel itself, and at the level of the protocol.
package bazel

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func up(t testing.TB, flags ...string) *harness.Cluster {
	t.Helper()
	return harness.Up(t, append([]string{"--gateways", "1", "--builders", "2", "--slots", "4"}, flags...)...)
}

// bazelPrefix returns where conda-forge's Bazel is: at BAZEL_PREFIX, or where .ci/run puts it.
func bazelPrefix(t testing.TB) string {
	t.Helper()
	caches, _ := os.UserCacheDir()
	prefix := cmp.Or(os.Getenv("BAZEL_PREFIX"), filepath.Join(caches, "quarry-tools/bazel"))
	testkit.Need(t, prefix+"/bin/bazel-real", "cc")
	return prefix
}

// A checkout is a copy of testdata/project, with a Bazel that has built nothing.
type checkout struct {
	*harness.Workspace
	prefix string
}

func newCheckout(t testing.TB, c *harness.Cluster) *checkout {
	t.Helper()
	w := &checkout{c.Workspace(t), bazelPrefix(t)}
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS("testdata/project")))
	w.Write("odd/é 'a' $b.txt", "odd\n")
	w.Write("odd/empty", "")
	w.Write(".bazelrc", w.Quarry("bazelrc").Expect(t, 0).Stdout+offline(harness.NewWorkspace(t)))
	return w
}

// offline writes stand-ins for the modules that Bazel would download, and returns the lines that use them.
func offline(w *harness.Workspace) string {
	const public = `package(default_visibility = ["//visibility:public"])` + "\n"
	const host = `["@platforms//os:linux", "@platforms//cpu:x86_64"]`
	for setting, values := range map[string]string{
		"os":  "linux windows macos osx freebsd openbsd",
		"cpu": "x86_64 aarch64 arm arm64 arm64e mips64 ppc ppc64le riscv64 s390x",
	} {
		w.Write("platforms/"+setting+"/BUILD", public+"constraint_setting(name = 's')\n"+
			"[constraint_value(name = n, constraint_setting = ':s') for n in '"+values+"'.split(' ')]\n")
	}
	w.Write("platforms/host/BUILD", public+"platform(name = 'host', constraint_values = "+host+")\n")
	w.Write("platforms/host/constraints.bzl", "HOST_CONSTRAINTS = "+host+"\n")
	w.Write("rules_shell/shell/BUILD", "")
	w.Write("rules_shell/shell/sh_binary.bzl",
		"def sh_binary(name, srcs):\n  native.filegroup(name = name, srcs = srcs)\n")
	w.Write("registry/empty", "")
	var lines strings.Builder
	fmt.Fprintf(&lines, "common --registry=file://%s --lockfile_mode=off --repository_disable_download "+
		"--incompatible_autoload_externally= --repo_contents_cache= --spawn_strategy=remote\n", w.Path("registry"))
	for name := range strings.FieldsSeq(
		"apple_support buildozer platforms protobuf rules_cc rules_java rules_license rules_python rules_shell zlib") {
		w.Write(name+"/MODULE.bazel", "module(name = '"+name+"')\n")
		fmt.Fprintf(&lines, "common --override_module=%s=%s\n", name, w.Path(name))
	}
	return lines.String()
}

// bazel leaves no server behind.
func (w *checkout) bazel(args ...string) *harness.Process {
	env := []string{"JAVA_HOME=" + w.prefix + "/lib/jvm", "LD_LIBRARY_PATH=" + w.prefix + "/lib", "HOME=" + w.Home()}
	startup := []string{w.prefix + "/bin/bazel-real", "--batch", "--nosystem_rc", "--output_user_root=" + w.Home()}
	return w.StartProgram(env, append(startup, args...)...)
}
