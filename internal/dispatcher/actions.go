package dispatcher

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// AddInvocation is AddBuild for the actions of one run of a tool such as Bazel. The ledger knows nothing of it,
// so where a build would start again on another image, its wants get an empty answer.
func (bd *board) AddInvocation(id, user, name string, priority wire.Priority) {
	bd.AddBuild(id, user, priority, false)
	bd.builds[id].invoked, bd.builds[id].invocation = true, name
	bd.Rested(id)
}

func (in *inspector) invocationLoads() (all []*wire.InvocationLoad) {
	for _, b := range in.builds {
		if b.invoked {
			all = append(all, &wire.InvocationLoad{
				Name: []byte(b.invocation), User: []byte(b.user), Age: (in.now - b.added).Microseconds(),
				Running: int64(b.running), Waiting: int64(b.inLine.waiting),
			})
		}
	}
	slices.SortFunc(all, func(a, b *wire.InvocationLoad) int {
		return cmp.Or(cmp.Compare(a.GetAge(), b.GetAge()), bytes.Compare(a.GetName(), b.GetName()))
	})
	return all
}

// WantAction is Want for an invocation. Only a resumed want takes the failure of a run that an earlier leader began.
func (bd *board) WantAction(id string, wanted *step.Task, resumed bool) {
	b := bd.builds[id]
	const slack = 64
	if len(b.tasks) > 2*(b.inLine.waiting+b.running)+slack { // an invocation may never end
		b.tasks, b.inLine.first = slices.DeleteFunc(b.tasks, func(t *task) bool { return t.state == ended }), 0
		b.wanted = taskSet{}
		for _, t := range b.tasks { // it has no groups
			b.wanted.add(t)
		}
	}
	b.inherited = resumed
	bd.Want(id, []step.Want{{Task: wanted}})
}

// redirect gives an empty answer to an invocation's actions that are parked beside t, and that another pool holds.
func (bd *board) redirect(b *build, t *task, to *pool) {
	earlier, from := len(b.answers), t.pool
	bd.withdraw(b, func(t *task) bool { return t.state == parked && t.pool == from && to.Holds(t.need) }, nil)
	for _, answer := range b.answers[earlier:] {
		answer.FallbackImage = to.Image
	}
}

// WithdrawActions gives some of an invocation's wants an empty answer, and stops those that no other needs.
func (bd *board) WithdrawActions(id string, actions []step.ID) {
	unwanted := map[step.ID]bool{}
	for _, action := range actions {
		unwanted[action] = true
	}
	bd.withdraw(bd.builds[id], func(t *task) bool { return t.state != ended && unwanted[t.id] }, nil)
}
