package generator

import "testing"

func TestUpdatesArchive(t *testing.T) {
	for text, want := range map[string]bool{
		"tar uf a.tar a":                     true,
		"cd b && /usr/bin/tar -uvf a.tar a":  true,
		"(tar --file a.tar --update a)":      true,
		"tar -f a.tar -u a":                  true,
		"tar cf a.tar u v":                   false,
		"tar -cf a.tar -Cu a && cp -u a b":   false,
		"tar cf a.tar a; sort -u a >guitar":  false,
		"cp -u a.tar b && ./star -u a.tar b": false,
	} {
		if got := tarUpdates().MatchString(text); got != want {
			t.Errorf("%s: got %t", text, got)
		}
	}
}
