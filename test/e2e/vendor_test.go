package e2e_test

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/mod/module"
	modzip "golang.org/x/mod/zip"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A registry serves the directory "registry" of a workspace, whose cluster may fetch from it.
type registry struct {
	*harness.Workspace
	url   string
	asked atomic.Int32
}

func newRegistry(t *testing.T) *registry {
	r := &registry{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		r.asked.Add(1)
		http.ServeFile(w, request, r.Path("registry"+request.URL.Path))
	}))
	t.Cleanup(server.Close)
	r.Workspace, r.url = harness.Up(t, small("--fetch-from", server.URL)...).Workspace(t), server.URL
	return r
}

// vendor leaves the output in ./got/out, and returns how many files were fetched for it.
func (r *registry) vendor(lockFile string, flags ...string) int32 {
	generator := harness.Step{
		Inputs: harness.Inputs{"p": "./project", "quarry": "quarry:program"}, Recipes: names{"out": "a/fetches.json"},
		Run: append([]string{"./quarry", "vendor", "p/" + lockFile, "--recipe", "a/fetches.json"}, flags...),
	}
	r.asked.Store(0)
	project := recipe{Steps: harness.Steps{"g": generator}, Outputs: names{"out": "g^out^out"}}
	r.Build(r.WriteRecipe("build.json", project), "-o", "got")
	return r.asked.Load()
}

func TestVendoredGoModulesBuildOffline(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)
	publish := func(path, version, goLine, file, text string) {
		dir := filepath.Join("sources", path+version)
		r.Write(dir+"/go.mod", "module "+strings.Replace(path, "fork", "old", 1)+"\n"+goLine)
		r.Write(dir+"/"+file, text)
		escaped, _ := module.EscapePath(path)
		at := "registry/" + escaped + "/@v/" + version
		r.Write(at+".mod", r.Read(dir+"/go.mod"))
		r.Write(at+".info", `{"Version": "`+version+`"}`)
		archive, err := os.Create(r.Path(at + ".zip"))
		harness.Check(t, err)
		harness.Check(t, modzip.CreateFromDir(archive, module.Version{Path: path, Version: version}, r.Path(dir)))
		harness.Check(t, archive.Close())
	}
	// Each turn of a loop has its own variable only from Go 1.22 on, so this shows the module's version of the language.
	const loop = `package a
func Word() string { var p *int; for i := 0; i < 1; i++ { p = &i }; return "%s" + "01"[*p:*p+1] }`
	publish("example.test/A", "v1.0.0", "go 1.21", "a.go", fmt.Sprintf(loop, "first"))
	publish("example.test/A", "v1.1.0", "go 1.22", "a.go", fmt.Sprintf(loop, "second"))
	publish("example.test/A/nested", "v1.0.0", "", "deep/n.go", `package deep; const Word = "nested"`)
	publish("example.test/fork", "v1.0.0", "", "f.go", `package old; const Word = "fork"`)
	r.Write("project/local/go.mod", "module example.test/local")
	r.Write("project/local/l.go", `package local; const Word = "local"`)
	r.Write("project/main.go", `package main
import (a "example.test/A"; "example.test/A/nested/deep"; "example.test/local"; "example.test/old"; )
func main() { print(a.Word(), " ", deep.Word, " ", local.Word, " ", old.Word) }`)
	const env = "export GOFLAGS=-modcacherw GOSUMDB=off GOTOOLCHAIN=local GOMODCACHE=$PWD/modules GOCACHE=$PWD/cache; "
	for _, turn := range []struct {
		version, want string
		fetched       int32
	}{{"v1.0.0", "first1", 3}, {"v1.1.0", "second0", 1}} {
		r.Write("project/go.mod", `module app
go 1.23
require (
example.test/A `+turn.version+`
example.test/A/nested v1.0.0
example.test/local v0.0.0
example.test/old v0.1.0
)
replace example.test/local => ./local
replace example.test/old v0.1.0 => example.test/fork v1.0.0
replace example.test/unused v0.1.0 => example.test/fork v1.0.0
`)
		r.Shell(env + "cd project; rm -rf vendor; GOPROXY=" + r.url + " go mod tidy 2>&1")
		equal(t, "files fetched", r.vendor("go.sum", "--mirror", r.url), turn.fetched)
		got := r.Shell(env + "cp -r got/out project/vendor; cd project; GOPROXY=off go run -mod=vendor . 2>&1")
		equal(t, "the program's words", got, turn.want+" nested local fork")
	}
	r.Shell("sed -i s/v1.1.0/v1.2.0/ project/go.mod project/go.sum") // which leaves the old hash
	if message := r.BuildFails("step_failed", "build.json").Failure.Message; !strings.Contains(message, "A@v1.2.0") {
		t.Errorf("got %s", message)
	}
}

func TestVendoredPackagesInstallOffline(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "npm")
	r := newRegistry(t)
	r.Write("package/package.json", `{"name": "@s/tiny", "version": "1.0.0"}`)
	r.Write("package/index.js", `module.exports = "tiny"`)
	r.Shell("mkdir -p registry/@s/tiny/- && tar -czf registry/@s/tiny/-/tiny-1.0.0.tgz package")
	sum := sha512.Sum512([]byte(r.Read("registry/@s/tiny/-/tiny-1.0.0.tgz")))
	entry := fmt.Sprintf(`"version": "1.0.0", "resolved": "%s/gone.tgz", "integrity": "sha1-%s= sha512-%s"`,
		r.url, strings.Repeat("A", 27), base64.StdEncoding.EncodeToString(sum[:]))
	const needs = `"dependencies": {"@s/tiny": "1.0.0", "alias": "npm:@s/tiny@1.0.0"},
		"optionalDependencies": {"mac": "1.0.0"}`
	r.Write("project/package.json", "{"+needs+"}")
	r.Write("project/package-lock.json", "\uFEFF"+`{"lockfileVersion": 3, "packages": {"": {`+needs+`},
		"node_modules/@s/tiny": {`+entry+`}, "node_modules/alias": {"name": "@s/tiny", `+entry+`},
		"node_modules/mac": {"version": "1.0.0", "optional": true, "os": ["darwin"]}}}`)
	equal(t, "files fetched", r.vendor("package-lock.json", "--mirror", r.url), 1)
	const install = `cp -r got/out cache; chmod -R u+w cache; cd project
		npm ci --offline --cache ../cache --no-audit --no-update-notifier >&2
		node -p 'require("@s/tiny") + require("alias")'`
	equal(t, "the packages' words", strings.TrimSpace(r.Shell(install)), "tinytiny")
}

func TestPackagesWithoutAURLInstallOffline(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "npm")
	r := newRegistry(t)
	publish := func(version string) (entry string) {
		r.Write("package/package.json", `{"name": "@s/tiny", "version": "`+version+`"}`)
		r.Write("package/index.js", `module.exports = "`+version+`"`)
		tarball := "registry/@s/tiny/-/tiny-" + version + ".tgz"
		r.Shell("mkdir -p registry/@s/tiny/- && tar -czf " + tarball + " package")
		sum := sha512.Sum512([]byte(r.Read(tarball)))
		return fmt.Sprintf(`"version": "%s", "integrity": "sha512-%s"`, version, base64.StdEncoding.EncodeToString(sum[:]))
	}
	const needs = `"dependencies": {"@s/tiny": "1.0.0", "alias": "npm:@s/tiny@2.0.0"}, "bundleDependencies": ["alias"]`
	r.Write("project/package.json", "{"+needs+"}")
	r.Write("project/package-lock.json", `{"lockfileVersion": 3, "packages": {"": {`+needs+`},
		"node_modules/@s/tiny": {`+publish("1.0.0")+`},
		"node_modules/alias": {"name": "@s/tiny", "inBundle": true, `+publish("2.0.0")+`}}}`)
	equal(t, "files fetched", r.vendor("package-lock.json", "--mirror", r.url), 2)
	for _, registry := range []string{"https://registry.npmjs.org/", r.url} {
		got := r.Shell(`rm -rf cache; cp -r got/out cache; chmod -R u+w cache; cd project
			npm ci --offline --cache ../cache --no-audit --no-update-notifier --registry ` + registry + ` >&2
			node -p 'require("@s/tiny") + " " + require("alias")'`)
		equal(t, "the versions, with "+registry, strings.TrimSpace(got), "1.0.0 2.0.0")
	}
}

func TestVendoredCratesAreUnpackedWithTheirChecksums(t *testing.T) {
	t.Parallel()
	r := newRegistry(t)
	r.Write("tiny-1.0.0+x/src/lib.rs", "// tiny")
	const crate = "registry/api/v1/crates/tiny/1.0.0+x/download"
	r.Shell("mkdir -p $(dirname " + crate + ") && tar -czf " + crate + " tiny-1.0.0+x")
	sum := fmt.Sprintf("%x", sha256.Sum256([]byte(r.Read(crate))))
	r.Write("project/Cargo.lock", strings.Join([]string{
		"version = 4", "[[package]]", `name = "app"`, `version = "1.0.0"`, "[[package]]", `name = "tiny"`,
		`version = "1.0.0+x"`, `source = "sparse+` + r.url + `/"`, `checksum = "` + sum + `"`,
	}, "\r\n"))
	equal(t, "files fetched", r.vendor("Cargo.lock"), 1)
	equal(t, "the source", r.Read("got/out/tiny-1.0.0+x/src/lib.rs"), "// tiny")
	equal(t, "the checksum", r.Read("got/out/tiny-1.0.0+x/.cargo-checksum.json"), `{"files":{},"package":"`+sum+`"}`)

	r.Write("project/Cargo.lock", "version = 4")
	equal(t, "files fetched for no crates", r.vendor("Cargo.lock"), 0)
}

func TestADependencyWithoutAHashIsRefusedByName(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	w.Write("go.mod", "module app\ngo 1.21\nrequire example.test/loose v1.0.0")
	for file, text := range map[string]string{
		"go.sum":              "",
		"Cargo.lock":          "[[package]]\nname = 'loose'\nversion = '1.0.0'\nsource = 'git+https://a.test/l#1'",
		"package-lock.json":   `{"packages": {"node_modules/loose": {"resolved": "git+ssh://a.test/l#1"}}}`,
		"npm-shrinkwrap.json": `{"packages": {"node_modules/loose": {"integrity": "sha1-AAAAAAAAAAAAAAAAAAAAAAAAAAA="}}}`,
	} {
		w.Quarry("vendor", w.Write(file, text), "--recipe", "fetches.json").Expect(t, 2, "loose")
	}
}
