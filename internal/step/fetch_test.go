package step

import (
	"reflect"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestOnlyItsIntegrityIdentifiesAFetch(t *testing.T) {
	identify := func(text, system string, timeout time.Duration, urls ...string) (ID, string) {
		integrity, err := ParseIntegrity(text)
		if err != nil {
			t.Fatal(err)
		}
		c := &Command{Timeout: timeout, Traits: Traits{Fetch: &Fetch{integrity, urls}}}
		if decoded, err := c.Encode().Decode(); err != nil || !reflect.DeepEqual(decoded, c) {
			t.Errorf("%+v came back as %+v, %v", c, decoded, err)
		}
		image := StampImage(content.Sum([]byte(system)))
		image[len(image)-1] = 10 // so that a later behaviour leaves the golden value
		return Identify(c.Encode(), content.Digest{}, image), c.Encode().Identifying()
	}
	const base64 = "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="
	id, route := identify(content.Sum(nil).String(), "a", time.Hour, "https://a.test/")
	other, otherRoute := identify("sha256-"+base64, "b", time.Second, "https://b.test/", "https://c.test/")
	if other != id || otherRoute != route {
		t.Errorf("got %s and %s", id, other)
	}
	if module, _ := identify("h1:"+base64, "a", time.Hour, "https://a.test/"); module == id {
		t.Error("a module has the identity of a file")
	}
	if id.String() != "sha256:545a7297f0f1095061f77af47aae6b8a1c35b4ca9fdcb6823b3ee7aecc4c9bca" {
		t.Errorf("the identity has changed to %s", id)
	}
}
