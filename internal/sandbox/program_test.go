package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

func TestAStepCannotRunTheBuildersProgram(t *testing.T) {
	f := start(t, Config{})
	tools := f.layer(map[string]string{"script": "#!/proc/self/exe describe\n"})
	for _, argv := range [][]string{{"/proc/self/exe", "describe", "-"}, {"/proc/2/exe", "describe", "-"}, {"/proc/1/exe", "describe", "-"}, {"./script"}} {
		spec := f.spec(argv...)
		spec.Lower = tools
		if exit, _ := f.run(spec); exit.Ending != NotStarted {
			t.Errorf("%q %v", argv, exit)
		}
	}
}

func TestAStepCannotStartInTheBuildersDirectory(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell("pwd -P")
	spec.Dir = "/proc/self/cwd"
	f.expect(spec, "/")
}

func TestAFileThatStepsCouldReadIsRefused(t *testing.T) {
	system, elsewhere := t.TempDir(), t.TempDir()
	must(t, os.WriteFile(system+"/node.json", nil, 0o600))
	must(t, os.WriteFile(elsewhere+"/node.json", nil, 0o600))
	must(t, os.Symlink(system, elsewhere+"/link"))
	for path, hidden := range map[string]bool{system + "/node.json": false, elsewhere + "/link/node.json": false, elsewhere + "/node.json": true} {
		if err := CheckHidden(path, []string{system}); (err == nil) != hidden {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestAPipeIsHiddenFromSteps(t *testing.T) {
	pipe, other, err := os.Pipe()
	must(t, err)
	defer release(pipe)
	defer release(other)
	must(t, CheckHidden(fmt.Sprint("/dev/fd/", pipe.Fd()), []string{"/usr"}))
}

func TestBindMountsGiveAFileOtherPaths(t *testing.T) {
	mounts := []*procfs.MountInfo{
		{MajorMinorVer: "8:1", Root: "/", MountPoint: "/"},
		{MajorMinorVer: "8:2", Root: "/", MountPoint: "/srv"},
		{MajorMinorVer: "8:2", Root: `/our\040files`, MountPoint: "/usr/local/etc"},
		{MajorMinorVer: "8:1", Root: "/usr/share/quarry", MountPoint: "/etc/quarry"},
	}
	for path, want := range map[string]string{
		"/srv/our files/a": "/usr/local/etc/a", "/etc/quarry/a": "/usr/share/quarry/a", "/srv/other/a": "", "/our files/a": "",
	} {
		got := ""
		for _, alias := range aliases(path, mounts) {
			if strings.HasPrefix(alias, "/usr/") {
				got = alias
			}
		}
		if got != want {
			t.Errorf("%s is also at %q, want %q", path, got, want)
		}
	}
}
