package staging

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func treeOf(t *testing.T, names ...string) *trees.Tree {
	var entries []content.Entry
	for _, name := range names {
		entries = append(entries, content.Entry{Name: name, Node: content.File(content.RefOf([]byte(name)), false)})
	}
	tree, err := trees.Assemble(content.NewDirectory(entries), nil)
	if err != nil {
		t.Fatal(err)
	}
	return tree
}

func TestAShelfSharesEqualTreesAndKeepsItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, one, other, written := t.TempDir(), treeOf(t, "a"), treeOf(t, "b"), 0
		s := &shelf{
			prefix:  dir + "/",
			budget:  room(one),
			largest: 1 << 20,
			write:   func(context.Context, copied, copied) error { written++; return nil },
		}
		first, releaseFirst, _ := s.open(t.Context(), one)
		second, releaseSecond, _ := s.open(t.Context(), one)
		if first != second || written != 1 {
			t.Errorf("one tree was written %d times, to %s and %s", written, first, second)
		}
		opened := make(chan string, 1)
		go func() {
			third, _, _ := s.open(t.Context(), other)
			opened <- third
		}()
		releaseFirst()
		if synctest.Wait(); len(opened) > 0 {
			t.Fatal("a copy that is in use gave way")
		}
		releaseSecond()
		third := <-opened
		if left, _ := os.ReadDir(dir); third == first || len(left) != 1 {
			t.Errorf("%s followed %s, and the shelf holds %v", third, first, left)
		}
	})
}

func TestACopyThatFailedServesNobody(t *testing.T) {
	dir, tree, failure := t.TempDir(), treeOf(t, "a"), errors.New("no input")
	s := &shelf{
		prefix:  dir + "/",
		budget:  1,
		largest: 1 << 20,
		write:   func(context.Context, copied, copied) error { return failure },
	}
	for range 2 {
		if _, _, err := s.open(t.Context(), tree); !errors.Is(err, failure) {
			t.Errorf("got %v", err)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the shelf holds %v", left)
	}
}
