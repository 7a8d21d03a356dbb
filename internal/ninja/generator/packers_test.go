package generator

import "testing"

func TestOnlyPacks(t *testing.T) {
	for text, want := range map[string][2]bool{
		"tar czf a.tgz a": {true, true},
		"cd /build/b && /usr/bin/cmake -E tar cf a.tar a":  {true, true},
		"meson --internal exe --capture a.gz -- gzip -c a": {true, true},
		"zip -qr a.zip a && touch done":                    {true, true},
		"sha256sum a.tar >sum":                             {false, true},
		"tar xf a.tar":                                     {},
		"tar -uf a.tar a":                                  {},
		"tar cf a.tar --mtime=2020-01-01 --clamp-mtime a":  {},
		"tar cf a.tar $(find . -newer b)":                  {},
		"zip -FS a.zip a":                                  {},
		"gzip -dN a.gz":                                    {},
		"make && tar cf a.tar a":                           {},
	} {
		if packs, harmless := onlyPacks(text); [2]bool{packs, harmless} != want {
			t.Errorf("%s: packs and harmless are %t and %t, not %v", text, packs, harmless, want)
		}
	}
}
