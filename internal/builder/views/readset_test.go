package views

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func manyFiles() files {
	all := files{}
	for i := range 4200 {
		all[fmt.Sprint(i/300, "/", i)] = fmt.Sprint(i)
	}
	return all
}

func TestAReadSetIsTheFewFilesThatWereRead(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(manyFiles())
	must(t, v.Await(""))
	if f.shell("cd " + v.Name() + "; ls -l 0; cat 1/300"); v.ReadSet() != "1/300\x00" {
		t.Errorf("got %.80q", v.ReadSet())
	}
	if f.shell("cat " + v.Name() + "/[0-3]/*"); v.ReadSet() != "" {
		t.Errorf("got %d files", strings.Count(string(v.ReadSet()), "\x00"))
	}
}

func TestTheRestFollowsOnceAReadSetProvesWrong(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(manyFiles())
	has := func(path string) bool { return f.cache.Peek(v.tree.Find(path).Ref, nil, 0) }
	if must(t, v.Await("0/0\x00")); !has("0/0") || has("13/4199") {
		t.Error("it did not fetch just the read set")
	}
	f.shell("cat " + v.Name() + "/1/*")
	eventually(t, func() bool { return has("13/4199") })
	v.Release()
}

func TestAReadSetOfAnotherTreeIsIgnored(t *testing.T) {
	f := mount(t, nil)
	v := f.inputs(files{"a": "one", "b": "two"})
	if must(t, v.Await("a\x00x\x00y\x00")); !f.cache.Peek(v.tree.Find("b").Ref, nil, 0) {
		t.Error("it fetched only a part")
	}
}

func TestARunThatGivesUpOnAStalledReadIsVoid(t *testing.T) {
	f, _ := mountGated(t, false)
	f.longestWait = 3 * time.Second
	v := f.inputs(files{"a": "text"})
	reading := f.looker.Go("Looker.Look", v.Name()+"/a", new(string), nil)
	eventually(t, func() bool { return v.Stalled() || v.Err() != nil })
	if err := v.Settle(); !errors.Is(err, ErrStalled) {
		t.Error(err)
	}
	<-reading.Done
}
