package scheduler

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAPinKeepsEachFolderThatItsRenewalMayHaveWritten(t *testing.T) {
	size := new(int64(1))
	stored, renewed := &wire.Pin{Index: 1, Period: 5, Size: size}, &wire.Pin{Index: 1, Period: 9, Size: size}
	unbounded := []*wire.Pin{
		{Index: 2, Period: 5, Size: size, Build: "id"},
		{Index: 3, Period: 5},
		{Index: 4, Period: 5, Size: size, Lost: true},
	}
	pins := append([]*wire.Pin{stored}, unbounded...)
	ends := renewalEnds(nil).after(pins, 7).after(pins, 20)
	if got := ends.periodsOf(stored); !slices.Equal(got, []uint32{4, 5, 6, 7}) {
		t.Errorf("it keeps %v", got)
	}
	for _, pin := range append(unbounded, renewed) {
		if got := ends.periodsOf(pin); got != nil {
			t.Errorf("%v keeps only %v", pin, got)
		}
	}
}
