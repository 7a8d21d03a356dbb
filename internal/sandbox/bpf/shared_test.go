package bpf

import (
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// design returns one that no other process has. Its programs do nothing.
func design(mark int32, rowBytes uint32) Design {
	return Design{
		Maps: []ebpf.MapSpec{{Type: ebpf.Hash, KeySize: 4, ValueSize: rowBytes, MaxEntries: 8}},
		Assemble: func(maps []*ebpf.Map) map[string]code {
			program := func(mark int32) code {
				return code{asm.LoadMapPtr(asm.R1, maps[0].FD()), asm.Mov.Imm(asm.R2, mark), asm.Mov.Imm(asm.R0, 0), asm.Return()}
			}
			return map[string]code{"mark_victim": program(mark), "signal_deliver": program(-mark)}
		},
	}
}

func share(t *testing.T, d Design) *Shared {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	s, err := Share(d)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func tableOf(s *Shared) ebpf.MapID {
	_, table := identify(s.Programs[0])
	return table
}

func TestBuildersThatStartAtOnceShareOneCopyOfEqualPrograms(t *testing.T) {
	mark := rand.Int32N(1<<30) + 1
	otherCode, otherRows := share(t, design(mark+1, 4)), share(t, design(mark, 8))
	holds := make([]*Shared, 8)
	var starting sync.WaitGroup
	for i := range holds {
		starting.Go(func() {
			var err error
			if holds[i], err = Share(design(mark, 4)); err != nil {
				t.Error(err)
			}
		})
	}
	if starting.Wait(); t.Failed() {
		return
	}
	first := tableOf(holds[0])
	for _, s := range holds {
		if tableOf(s) != first || len(s.links) != 2 {
			t.Errorf("one has the table %d and %d links, and another the table %d", tableOf(s), len(s.links), first)
		}
	}
	if first == tableOf(otherCode) || first == tableOf(otherRows) {
		t.Error("unlike programs are shared")
	}
	last := share(t, design(mark, 4))
	for _, s := range holds {
		s.Close()
	}
	if tableOf(last) != first || tableOf(share(t, design(mark, 4))) != first {
		t.Error("the programs went with the builder that had attached them")
	}
}

func TestOnlyTheRowsOfBuildersThatHaveGoneAreSwept(t *testing.T) {
	d := design(rand.Int32N(1<<30)+1, 4)
	living, killed := share(t, d), share(t, d)
	err := errors.Join(living.Table.Put(uint32(1), living.Owner), killed.Table.Put(uint32(2), killed.Owner))
	if err != nil {
		t.Fatal(err)
	}
	killed.Close()
	next, owner := share(t, d), uint32(0)
	if err := next.Table.Lookup(uint32(1), &owner); err != nil || owner != living.Owner {
		t.Errorf("the living builder's row has %d, %v", owner, err)
	}
	if err := next.Table.Lookup(uint32(2), &owner); !errors.Is(err, ebpf.ErrKeyNotExist) {
		t.Errorf("the killed builder's row: %v", err)
	}
}
