package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestNoCommandUploadsItsOwnCredential(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small()...).Workspace(t)
	text := w.Shell("mkdir project; tee project/client.json <'" + w.Config + "'")
	file := w.Write("build.json", `{"steps": {}, "outputs": {"out": "./project"}}`)
	for range 2 { // the second time, digests are remembered
		w.Quarry("build", file).Expect(t, 2, "your credential")
		w.Quarry("put", "project").Expect(t, 2, "your credential")
	}
	w.Quarry("cat", harness.Digest(text)).Expect(t, 1)
	w.Shell("cd project; rm client.json; d='" + w.Config + `.bazel'; mkdir "$d"; echo key | tee "$d/key.pem" >key`)
	w.Quarry("put", "project").Expect(t, 2, "key.pem")
	w.Shell("rm project/key")
	w.Build(file)
}
