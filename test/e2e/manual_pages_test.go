package e2e_test

import (
	"encoding/xml"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// blocksOf returns the blocks of code on a page of the manual.
func blocksOf(t *testing.T, page string) (blocks []string) {
	t.Helper()
	text, err := os.ReadFile(harness.SourcePath(t, page))
	harness.Check(t, err)
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// runBlock runs a block of commands, which must end with that exit code.
func runBlock(t *testing.T, w *harness.Workspace, block string, code int) {
	t.Helper()
	w.Shell(fmt.Sprintf(`code=0; PATH=%q:$PATH QUARRY_CONFIG=%q HOME=%q sh -e %s || code=$?; test $code = %d`,
		filepath.Dir(harness.Program(t)), w.Config, w.Home(), w.Write("block.sh", block), code))
}

func TestThePageOnTestsAsWritten(t *testing.T) {
	w, blocks := onShared(t), blocksOf(t, "docs/tests.md")
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS(harness.SourcePath(t, "examples/tests"))))
	w.Write("tests.json", blocks[0])
	runBlock(t, w, blocks[1], 1)
	var junit struct {
		Cases []struct {
			Name    string    `xml:"name,attr"`
			Failure *struct{} `xml:"failure"`
		} `xml:"testsuite>testcase"`
	}
	harness.Check(t, xml.Unmarshal([]byte(w.Read("junit.xml")), &junit))
	failed := map[string]bool{}
	for _, c := range junit.Cases {
		failed[c.Name] = c.Failure != nil
	}
	if len(failed) != 2 || !failed["sums"] {
		t.Errorf("got %s", w.Read("junit.xml"))
	}
	coin := map[bool]string{false: "step_ended coin ran", true: "step_ended coin failed"}[failed["coin"]]
	contains(t, "the events", eventsIn(t, w, "events.jsonl"), coin)
}

func TestThePageOnReleasesAsWritten(t *testing.T) {
	testkit.Need(t, "jq", "openssl")
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1")
	w.Shell(`tar -chPf layer.tar /bin/sh /bin/date $(ldd /bin/sh /bin/date | grep -o '/[^ ]* ' | sort -u)`)
	layer, err := tarball.LayerFromFile(w.Path("layer.tar"))
	harness.Check(t, err)
	image, err := mutate.AppendLayers(empty.Image, layer)
	harness.Check(t, err)
	images, err := layout.Write(w.Path("images"), empty.Index)
	harness.Check(t, err)
	tag := layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": "toolchain"})
	harness.Check(t, images.AppendImage(image, tag))

	blocks := blocksOf(t, "docs/releases.md")
	runBlock(t, w, blocks[0], 0)
	unpinned := w.Build("release.json", "-o", "then")
	put(t, w, w.Write("later", "later"))
	c.Process().Terminate().Expect(t, 0)
	c.Resume(t, "--retention=5s")
	harness.Await(t, "what is not pinned to go", func() bool { return w.Quarry("cat", harness.Digest("later")).Code == 1 })
	w.Quarry("wait", unpinned.ID).Expect(t, 2)
	runBlock(t, w, blocks[1], 0)
	equal(t, "the release", w.Read("v1.0/built"), w.Read("then/built"))
	runBlock(t, w, "id=$(quarry pins --json | jq -r '.build // empty')\n"+blocks[2], 0)
	contains(t, "its provenance", w.Shell("jq -r .payload provenance.json | base64 -d"), `{"name":"/",`)
	equal(t, "its step, in a new build", w.Steps(w.Build("release.json").ID)[0].How, "cached")
}
