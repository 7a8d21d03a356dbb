// Package release_test builds the release archive, and uses what it installs.
package release_test

import (
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/version"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestArchiveIsReproducibleAndRunsABuild(t *testing.T) {
	w := harness.NewWorkspace(t)
	// Two copies, in different places, with different times and permissions.
	for _, copy := range []struct{ dir, umask string }{{"one", "022"}, {"another/place", "077"}} {
		w.Shell(fmt.Sprintf(`umask %s; mkdir -p %s; cd %[2]s
			for part in cmd internal tools deploy docs journal examples README.md CHANGELOG.md go.mod go.sum; do cp -R '%s'/$part .; done`,
			copy.umask, copy.dir, harness.SourcePath(t, ".")))
		// Outside the harness's patience: with an empty build cache, this compiles everything.
		build := exec.Command("sh", "-c", "umask "+copy.umask+"; tools/release/build.sh dist")
		build.Dir = w.Path(copy.dir)
		if output, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
	}
	w.Shell(`cmp one/dist/*.tar.gz another/place/dist/*.tar.gz
		(cd one/dist; sha256sum -c *.sha256)
		mkdir prefix; tar -xzf one/dist/*.tar.gz -C prefix --strip-components=1; rm -rf one another
		cd prefix
		bash -n share/bash-completion/completions/quarry
		for file in share/zsh/site-functions/_quarry share/fish/vendor_completions.d/quarry.fish lib/sysusers.d/quarry.conf \
			share/doc/quarry/docs/clusters.md share/doc/quarry/deploy/alerts/rules.yml share/doc/quarry/licences/google.golang.org/grpc/LICENSE
		do ls $file; done`)

	program, err := elf.Open(w.Path("prefix/bin/quarry"))
	harness.Check(t, err)
	defer program.Close()
	if slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		t.Error("the program is not static")
	}
	info, err := buildinfo.ReadFile(w.Path("prefix/bin/quarry"))
	harness.Check(t, err)
	w.Shell(fmt.Sprintf("grep -x 'toolchain %s' '%s'", info.GoVersion, harness.SourcePath(t, "go.mod")))
	if says := w.Shell("prefix/bin/quarry --version"); !strings.Contains(says, version.Release) || !strings.Contains(says, "(protocol ") {
		t.Errorf("--version says %q", says)
	}
	if heading := w.Shell("grep -m1 '^## [0-9]' prefix/share/doc/quarry/CHANGELOG.md"); !strings.Contains(heading, version.Release) {
		t.Errorf("the changelog begins with %q", heading)
	}

	w.Write("job/name", w.Salt)
	w.WriteRecipe("job/build.json", harness.Only(harness.Shell("cp name out", harness.Inputs{"name": "./name"})))
	built := w.Shell(`export HOME=$PWD XDG_CACHE_HOME= XDG_DATA_HOME= XDG_STATE_HOME=; cd job
		../prefix/bin/quarry build --local build.json -o out >/dev/null; cat out/out`)
	if built != w.Salt {
		t.Errorf("the build gave %q", built)
	}

	t.Run("units", func(t *testing.T) {
		testkit.Need(t, "systemd-analyze")
		complaints := w.Shell(`sed -i "s,/opt/quarry,$PWD/prefix," prefix/lib/systemd/system/*; systemd-analyze verify prefix/lib/systemd/system/* 2>&1`)
		if strings.Contains(complaints, "quarry") {
			t.Error(complaints)
		}
	})
}
