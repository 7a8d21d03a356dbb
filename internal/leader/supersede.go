package leader

import "github.com/quarrylabs/quarry/internal/step"

// A group is the builds of one user that supersede each other.
type group struct{ user, name string }

func (b *Build) group() group { return group{b.User(), string(b.Record.GetRequest().GetSupersede())} }

// supersede cancels the earlier of b and its group's latest build. That is proposed before the later one can end. So if
// the term ends first, both are still unfinished, and the next leader does the same.
func (l *Leader) supersede(b *Build) {
	if b.group().name == "" {
		return
	}
	earlier, later := l.latest[b.group()], b
	if earlier != nil && earlier.handle() > later.handle() {
		earlier, later = later, earlier
	}
	if l.latest[b.group()] = later; earlier != nil {
		l.fail(earlier, step.Fail(step.Cancelled, "superseded by build %s", later.Record.GetId()))
	}
}
