package bazel

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestNoFileWithAnEarlierKeyIsUploaded(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	for _, dir := range []string{"first", "second"} {
		w.Quarry("bazelrc", "--dir", dir).Expect(t, 0)
		w.Shell("cp '" + w.Config + "' " + dir + "/copy")
		w.Quarry("renew").Expect(t, 0)
	}
	for _, name := range []string{"first/key.pem", "first/copy", "second/key.pem", "second/copy"} {
		w.Quarry("put", name).Expect(t, 2, "your credential", name)
		w.Quarry("cat", harness.Digest(w.Read(name))).Expect(t, 1)
	}
	fixture := "-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIE" + harness.Digest("")[7:51] + "\n"
	w.Quarry("put", w.Write("fixture.pem", fixture)).Expect(t, 0)
}
