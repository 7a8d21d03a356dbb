package state

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNoAnswerComesOfAStoreThatFailedMeanwhile(t *testing.T) {
	s, notFound := open(t, vfs.NewMem(), "/ledger"), errors.New("there is no such build")
	if err := s.Reliably(func() error { return notFound }); !errors.Is(err, notFound) {
		t.Errorf("a sound store gave %v", err)
	}
	for name, read := range map[string]func() error{
		"it is replaced by an empty one": func() error { return errors.Join(s.disk.SetAside(), s.disk.Open()) },
		"it is closed": func() error {
			defer func() { must(t, s.disk.Open()) }()
			must(t, s.disk.SetAside())
			_, err := s.Build("id")
			return err
		},
		"its damage is taken for absence": func() error { _ = s.disk.Damaged(errors.New("rot")); return notFound },
	} {
		if err := s.Reliably(read); !errors.Is(err, ErrUnreliable) {
			t.Errorf("%s: got %v", name, err)
		}
		must(t, errors.Join(s.disk.SetAside(), s.disk.Open()))
	}
}
