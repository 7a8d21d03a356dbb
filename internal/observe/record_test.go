package observe

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

var sample = &Record{
	Looks: []Look{
		{".", Names}, {"0/a.c", Node}, {"0/a.c/x", Node}, {"0/inc", Node}, {"0/link", Node}, {"0/none", Node}, {"0/run", Node}, {"1", Whole},
	},
	Outside: []string{"/opt/x"}, Programs: []string{"/usr/bin/cc"}, Removed: []string{"1/old"}, HoldsPath: true,
}

// Records and fingerprints are stored, so neither can change.
func TestGolden(t *testing.T) {
	const encoded = "quarry observations\x00\x01\x01\x08\x01.\x02\x050/a.c\x01\x070/a.c/x\x01\x050/inc\x01\x060/link\x01\x060/none\x01\x050/run\x01\x011\x03" +
		"\x01\x06/opt/x\x01\x0b/usr/bin/cc\x01\x051/old"
	if got := must(Decode([]byte(encoded))); !reflect.DeepEqual(got, sample) {
		t.Errorf("format 1 decoded as %+v", got)
	}
	portable := &Record{Looks: []Look{{"0/a.c", Node}}, Temporary: []string{"0/inX"}, Layout: "../s", Avoid: newOutline(appendAvoided(nil, "/opt/x", Node))}
	const second = "quarry observations\x00\x02\x00\x01\x050/a.c\x01\x00\x00\x00\x01\x050/inX\x04../s\bEs\xcel\xa5\x85\x98\xd6"
	if got := must(Decode([]byte(second))); !reflect.DeepEqual(got, portable) {
		t.Errorf("format 2 decoded as %+v", got)
	}
	portable.LastNames = []string{"0/app"}
	third := strings.Replace(second, "\x00\x02", "\x00\x03", 1) + "\x01\x050/app"
	if got := string(portable.Encode()); got != third || !reflect.DeepEqual(must(Decode([]byte(third))), portable) {
		t.Errorf("encoded as %q", got)
	}
	s := store{}
	root := s.add(treeOf("0/a.c=a", "0/inc/", "0/link->a.c", "0/run=*r", "1/old=o")).Ref
	if got := must(Fingerprint(sample, root, s.get)).Hex(); got != "4862397d97d23b8ec80eb6b6b2d695d4e66153f81571f6d4773041400ffe67f9" {
		t.Errorf("the fingerprint is %s", got)
	}
	if got := must(Fingerprint(portable, root, s.get)).Hex(); got != "65be203e49e497ca6fac9aef4d1d71ee5f1f7452b2f7bd6576b16497523557fb" {
		t.Errorf("the fingerprint with a temporary file is %s", got)
	}
}

func TestDecodeRefuses(t *testing.T) {
	for _, bad := range []Record{
		{Looks: []Look{{"a", 0}}}, {Looks: []Look{{"a", Whole + 1}}}, {Looks: []Look{{"b", Node}, {"a", Node}}}, {Looks: []Look{{"a//b", Node}}},
		{Removed: []string{"../a"}}, {Removed: []string{"/a"}}, {Removed: []string{"a", "a"}}, {Outside: []string{"a"}}, {Programs: []string{"/a\x00"}},
		{Temporary: []string{"."}}, {Avoid: Outline{2, 1}},
	} {
		if _, err := Decode(bad.Encode()); err == nil {
			t.Errorf("accepted %+v", bad)
		}
	}
	if _, err := Decode([]byte(magic + "\x05")); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Errorf("a later version gave %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.Encode())
	s := store{}
	root := s.add(treeOf("0/a.c=a", "0/inc/", "0/link->a.c")).Ref
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := Decode(data); err == nil {
			if must(Fingerprint(record, root, s.get)); data[len(magic)] == version && !bytes.Equal(record.Encode(), data) {
				t.Errorf("%q is not how %+v is encoded", data, record)
			}
		}
	})
}
