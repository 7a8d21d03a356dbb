package e2e_test

import (
	"crypto/sha512"
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// standInCompiler takes the place of the package typescript, which a test cannot download. It only drops the types.
const standInCompiler = `#!/bin/sh -e
mkdir dist
sed -E "s/: (number|string)//g; s/export function page/exports.page = function/" page.ts >dist/page.js
`

func buildMonorepo(t *testing.T, w *harness.Workspace) {
	testkit.Need(t, "/usr/bin/c++", "/usr/bin/cmake", "/usr/bin/ninja", "npm")
	harness.Check(t, os.CopyFS(w.Path("copy"), os.DirFS(harness.SourcePath(t, "examples/monorepo"))))
	w.Write("package/package.json", `{"name": "typescript", "version": "5.9.3", "bin": {"tsc": "bin/tsc"}}`)
	w.Write("package/bin/tsc", standInCompiler)
	const tarball = "typescript/-/typescript-5.9.3.tgz"
	w.Shell("mkdir -p typescript/- && tar czf " + tarball + " package")
	server := httptest.NewServer(http.FileServer(http.Dir(w.Dir)))
	defer server.Close()
	w.Quarry("cluster", "fetch-from", server.URL).Expect(t, 0)
	const lockFile = "copy/web/package-lock.json"
	sum := sha512.Sum512([]byte(w.Read(tarball)))
	w.Write(lockFile, regexp.MustCompile(`"sha512-.*"`).ReplaceAllString(w.Read(lockFile),
		`"sha512-`+base64.StdEncoding.EncodeToString(sum[:])+`"`))
	const webRecipe = "copy/web/build.json"
	w.Write(webRecipe, strings.Replace(w.Read(webRecipe), `"--recipe"`, `"--mirror", "`+server.URL+`", "--recipe"`, 1))

	runBlock(t, w, "cd copy; export GOFLAGS= GOTOOLCHAIN=local\n"+blocksOf(t, "docs/monorepo.md")[0], 0)
	equal(t, "the page", w.Read("out/index.html"), "<p>There are 168 primes, at most 20 apart.</p>\n")
	w.Build("copy/build.json", "--check")
	w.Shell("sed -i s/apart/away/ copy/web/page.ts")
	equal(t, "steps after an edit", ranOf(w, w.Build("copy/build.json"), ""), "page, tsc")

	// A step of another recipe makes a file of the Go module.
	w.Write("copy/proto/build.json", `{"steps": {"go": {"inputs": {"api.pb.go": "./api"}}}, "outputs": {"go": "go^out"}}`)
	w.Write("copy/proto/api", "package api\nfunc init() { println(\"made\") }")
	w.Write("copy/service/cmd/report/api.go", `package main; import _ "example.com/service/api"`)
	const file, line = "copy/service/build.json", `"sources/api/api.pb.go": "../proto/build.json^go/api.pb.go"`
	w.Write(file, strings.ReplaceAll(w.Read(file), `"sources":`, line+`, "sources":`))
	w.Build("copy/service/build.json^report", "-o", "out")
	contains(t, "the output", w.Shell("out/report 2>&1"), "made")
}
