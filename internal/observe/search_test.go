package observe

import (
	"reflect"
	"strings"
	"testing"
)

func TestSearchFindsAPathWhereverItLies(t *testing.T) {
	begin, other := Searches(sideBySide("/home/ada/src", "/home/ada/build")), sideBySide("/srv/release", "/srv/build")
	for at := searchBytes - 20; at < searchBytes+2; at++ {
		for _, filler := range []string{" ", "x"} {
			before := strings.Repeat(filler, at)
			if !begin(Source).In(before + "/home/ada/src/a.c").Holds {
				t.Errorf("its own path is missed after %d of %q", at, filler)
			}
			whole, pieces := begin(Source).In(before+" -I/srv/release/inc"), begin(Source)
			_, _ = pieces.Write([]byte(before + " -I/srv/rel"))
			if whole.Holds || (Terms{Avoid: whole.Avoid}).Fits(other) || !reflect.DeepEqual(pieces.In("ease/inc"), whole) {
				t.Errorf("another's path is missed after %d of %q", at, filler)
			}
		}
	}
}

func TestOutlineMeetsANameLikeATemporaryFile(t *testing.T) {
	s, record := store{}, &Record{Temporary: []string{Shape("0/d/st4fZ1")}}
	before := s.add(treeOf("0/a=")).Ref
	inDir := s.add(treeOf("0/a=", "0/d/")).Ref
	for added, differs := range map[string]bool{"0/d/status=": true, "0/d/static/": true, "0/d/stat.h=": false, "0/d/sstatus=": false, "0/status=": false} {
		after := s.add(treeOf("0/a=", "0/d/", added)).Ref
		if changed := must(Fingerprint(record, after, s.get)) != must(Fingerprint(record, before, s.get)); changed != differs {
			t.Errorf("with %s, a change of fingerprint is %t", added, changed)
		}
		if record.Outline().Meets(Compare(inDir, after, s.get).Changes) != differs || differs && !record.Outline().Meets(Compare(before, after, s.get).Changes) {
			t.Errorf("with %s, the outlines are wrong", added)
		}
	}
}
