package bazel

import (
	"strings"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
)

func TestAHitNamesNoObjectThatIsBadInTheBucket(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t)
	s := open(t, up(t, "--builders=1", "--schedulers=1", "--caches=3",
		"--bucket", server.Settings("farm").URL, "--bucket-credentials", server.CredentialsFile))
	for damage, spoil := range map[string]func(key string){
		"deleted": server.Delete,
		"flipped": func(key string) { object := server.Get(key); object[0] ^= 1; server.Put(key, object) },
	} {
		action := s.action(script("echo "+damage+" >out; seq 20000 >>out", "out"), &repb.Action{})
		first := s.run(action).GetResult()
		text := s.out(first)
		if s.lookUp(action) == nil {
			t.Fatal("a sound result is no hit")
		}
		for _, key := range server.Keys("farm/periods/") {
			if strings.HasSuffix(key, "/blobs/"+first.GetOutputFiles()[0].GetDigest().GetHash()) {
				spoil(key)
			}
		}
		if s.lookUp(action) != nil {
			t.Errorf("a hit names an object that was %s", damage)
		}
		equal(t, "the output", s.out(s.run(action).GetResult()), text)
	}
}
