package shortage

import (
	"errors"
	"os"
	"testing"
)

func TestAnUnreadableCounterVoidsOneRunAndIsOpenedAgain(t *testing.T) {
	unreadable, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer unreadable.Close()
	m := NewMeter()
	m.kills.files = []*os.File{unreadable}
	if found := m.Begin()(); found.Shortage == nil {
		t.Error("the run counts")
	}
	if found := m.Begin()(); errors.Is(found.Shortage, ErrUncounted) {
		t.Error("the next run is void too")
	}
}
