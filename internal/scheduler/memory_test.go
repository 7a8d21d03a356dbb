package scheduler

import "testing"

func TestMemoryBudgetHoldsBackAllButTheFirstLargeLease(t *testing.T) {
	const unit = 2 * smallLease
	budget := newMemoryBudget(3 * unit)
	small, first, second := budget.newLease(), budget.newLease(), budget.newLease()
	if small.tryResize(1) != nil || first.tryResize(5*unit) != nil || small.tryResize(smallLease) != nil {
		t.Fatal("a small lease, or the first large one, was held back")
	}
	freed := second.tryResize(unit)
	if freed == nil {
		t.Fatal("a second large lease passed the limit")
	}
	first.tryResize(unit)
	<-freed
	if second.tryResize(unit) != nil {
		t.Fatal("the memory that was freed cannot be used")
	}
	freed = second.tryResize(9 * unit)
	first.release()
	<-freed
	if second.tryResize(9*unit) != nil {
		t.Fatal("the next lease in line is still held back")
	}
}
