package e2e_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/test/harness"
)

func runGo(t *testing.T, env []string, args ...string) string {
	t.Helper()
	command := exec.Command("go", args...)
	command.Dir, command.Env = harness.SourcePath(t, "."), append(os.Environ(), env...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("go %q: %v\n%s", args, err, output)
	}
	return string(output)
}

func TestThePortableSeamsPassTheirPackagesTests(t *testing.T) {
	runGo(t, nil, "test", "-tags=portable", "./internal/filetree")
	runGo(t, nil, "test", "-tags=portable", "./internal/rpc/...",
		"-run=TestPathKnowsItsRoundTrip|TestDetourEndsNoCallThatMoves")
}

func TestTheProgramForMacOSBuildsWithoutTheSandbox(t *testing.T) {
	goForMacOS := func(args ...string) string {
		env := []string{"GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0"}
		return runGo(t, env, append(args, "-buildvcs=false", "./cmd/quarry")...)
	}
	harness.PortableProgram(t) // This test is not parallel, so no compiler competes with the others' clusters.
	goForMacOS("build", "-o", os.DevNull)
	imports := goForMacOS("list", "-deps")
	contains(t, "the imports", imports, "quarry/internal/dashboard")
	for _, part := range []string{"sandbox", "builder", "scheduler", "ledger", "ninja"} {
		if strings.Contains(imports, "quarry/internal/"+part) {
			t.Errorf("it imports internal/%s", part)
		}
	}
}

func TestThePortableClientUsesACluster(t *testing.T) {
	linux := onShared(t)
	w := linux.With(linux.Config)
	w.Program = harness.PortableProgram(t)
	w.Shell(`mkdir -p src/empty src/many src/.git; seq 2000000 >src/large; echo : >src/tool; chmod +x src/tool
		ln -s tool src/link; for i in $(seq 300); do echo $i >src/many/$i; done`)
	file := w.WriteRecipe("build.json", only(shell("echo copying; cp -R src out", inputs{"src": "./src"})))
	built := w.Build(file, "-o", "built")
	equal(t, "the same sources from Linux", history(linux, linux.Build(file).ID), "only:cached")
	w.Shell("touch built/out/stale")
	w.Build(file, "-o", "built")
	w.Wait(built.ID, "-o", "waited")
	w.Quarry("get", built.Outputs["out"].Digest, "-o", "got").Expect(t, 0)
	w.Shell(`rmdir src/.git; for d in built/out waited/out got; do diff -r --no-dereference src $d; $d/tool; done`)
	equal(t, "put", put(t, w, "src"), put(t, linux, "src"))
	contains(t, "the log", w.Quarry("logs", built.ID, "only").Expect(t, 0).Stdout, "copying")
	w.Write("src/many/7", "edited")
	edited := w.Build(file)
	contains(t, "why", w.Quarry("why", edited.ID, "only", "--against", built.ID).Expect(t, 0).Stdout, "many/7")
	contains(t, "the dashboard", dashboardPage(t, w, "builds/"+built.ID), "succeeded")

	for _, command := range []string{"cluster", "demo", "init", "ninja", "node", "replay", "up"} {
		w.Quarry(command, "--dir", "d").Expect(t, 2, "quarry "+command+" needs Linux")
	}
	w.Quarry("build", "--local", file).Expect(t, 2, "--local needs Linux")
	own := w.WriteRecipe("own.json", only(shell("touch out", inputs{"quarry": "quarry:program"})))
	w.Quarry("build", own).Expect(t, 2, "quarry:program", "for Linux")
}

func dashboardPage(t *testing.T, w *harness.Workspace, path string) string {
	t.Helper()
	process := w.Start("dashboard", "--json")
	harness.Await(t, "its address", func() bool { return process.Exited() || strings.HasSuffix(process.Stdout(), "\n") })
	var printed struct{ URL string }
	harness.Check(t, json.Unmarshal([]byte(process.Stdout()), &printed))
	jar, err := cookiejar.New(nil)
	harness.Check(t, err)
	browser := http.Client{Jar: jar}
	first, err := browser.Get(printed.URL)
	harness.Check(t, err)
	defer first.Body.Close()
	page, err := browser.Get(first.Request.URL.JoinPath(path).String())
	harness.Check(t, err)
	defer page.Body.Close()
	text, err := io.ReadAll(page.Body)
	harness.Check(t, err)
	return string(text)
}

func TestADiskThatIgnoresCaseLosesNoFile(t *testing.T) {
	for name, program := range map[string]func(testing.TB) string{
		"Linux": harness.Program, "portable": harness.PortableProgram,
	} {
		t.Run(name, func(t *testing.T) {
			w := onShared(t)
			w.Program = program(t)
			mountFolding(t, w.Path("disk"))
			w.Shell("mkdir -p disk/project/src; printf precious >disk/project/src/main.c")
			r := only(shell("echo built >out", inputs{"src": "./src"}))
			for output, dir := range map[string]string{"SRC": "project", "src": "PROJECT", "MAIN.C": "project/Src"} {
				r.Outputs = names{output: "only^out"}
				w.Shell("cp " + w.WriteRecipe("build.json", r) + " disk/project")
				w.Quarry("build", "disk/project/build.json", "-o", "disk/"+dir).Expect(t, 2, "replace")
			}
			equal(t, "the source", w.Shell("cat disk/project/src/main.c"), "precious")

			twins := w.Build(w.WriteRecipe("twins.json", only(shell("mkdir out; echo 1 >out/a; echo 2 >out/A", nil))))
			w.Quarry("wait", twins.ID, "-o", "disk/twins").Expect(t, 1, "only in case")
			w.Quarry("get", twins.Outputs["out"].Digest, "-o", "disk/twins/out").Expect(t, 1, "only in case")
			equal(t, "what is left", w.Shell("ls -A disk/twins"), "")

			test := shell("touch out; echo 1 >a; echo 2 >b", nil)
			test.Reports = names{"junit": "a", "JUNIT": "b"}
			file := w.WriteRecipe("test.json", only(test))
			w.Quarry("build", file, "--reports", "disk/reports").Expect(t, 1, "only in case")

			r = only(shell("touch out", nil))
			r.Outputs = names{"disk": "only^out"}
			w.Quarry("build", w.WriteRecipe("mount.json", r), "-o", ".").Expect(t, 1, "mounted")
		})
	}
}

// mountFolding makes dir an empty disk that keeps every name in lower case.
// Only other processes may use it, since this one serves it.
func mountFolding(t *testing.T, dir string) {
	t.Helper()
	harness.Check(t, os.Mkdir(dir, 0o755))
	root, err := fs.NewLoopbackRoot(harness.TempDir(t))
	harness.Check(t, err)
	disk := folding{fs.NewNodeFS(root, &fs.Options{})}
	server, err := fuse.NewServer(disk, dir, &fuse.MountOptions{DirectMountStrict: true})
	if err != nil {
		t.Skipf("this user cannot mount with FUSE: %v", err)
	}
	go server.Serve()
	// The server's own Unmount would wait for every namespace that has copied the mount meanwhile.
	t.Cleanup(func() { harness.Check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	harness.Check(t, server.WaitMount())
}

type folding struct{ fuse.RawFileSystem }

func (f folding) Lookup(stop <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.RawFileSystem.Lookup(stop, in, strings.ToLower(name), out)
}

func (f folding) Create(stop <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return f.RawFileSystem.Create(stop, in, strings.ToLower(name), out)
}

func (f folding) Mkdir(stop <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.RawFileSystem.Mkdir(stop, in, strings.ToLower(name), out)
}

func (f folding) Unlink(stop <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.RawFileSystem.Unlink(stop, in, strings.ToLower(name))
}

func (f folding) Rmdir(stop <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.RawFileSystem.Rmdir(stop, in, strings.ToLower(name))
}

func (f folding) Rename(stop <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return f.RawFileSystem.Rename(stop, in, strings.ToLower(from), strings.ToLower(to))
}
