package state

import (
	"cmp"
	"fmt"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A key has an id, which its first build takes. A build that replaces a failed one gets an id of its own, so that both
// can be read, and a row then says which build the key names. The row stays for as long as either is kept, so that
// the first never answers again. See journal/building-again.md.

// idDigits is the length of a build's id.
const idDigits = 24

// KeyID returns the id of a user's key.
func KeyID(user, key []byte) string {
	return content.Sum(fmt.Appendf(nil, "quarry build 1\n%d:%s%s", len(user), user, key)).Hex()[:idDigits]
}

// replacementID is the same for each repeat of a submission, so that one command starts one build at most.
func replacementID(fact *wire.BuildAccepted) string {
	return content.Sum(fmt.Appendf(nil, "quarry again 1\n%s %d", fact.GetId(), fact.GetAgain())).Hex()[:idDigits]
}

// successorID is for a build that follows a forgotten one, while the key's own id is still taken.
func successorID(fact *wire.BuildAccepted, forgotten string) string {
	if fact.GetAgain() != 0 {
		return replacementID(fact)
	}
	return content.Sum(fmt.Appendf(nil, "quarry after 1\n%s %d", forgotten, fact.GetTime())).Hex()[:idDigits]
}

// BuildFor returns the build that a submission would be given. If it would start one, that is nil, and id is the new one's.
func (s *State) BuildFor(fact *wire.BuildAccepted) (id string, build *wire.Build, err error) {
	return s.buildFor(fact, nil)
}

// buildFor takes the rows of keys that the disk does not show yet.
func (s *State) buildFor(fact *wire.BuildAccepted, newRows map[string]string) (string, *wire.Build, error) {
	named, err := s.namedBy(fact.GetId(), newRows)
	if err != nil {
		return "", nil, err
	}
	var present *wire.Build
	ids := []string{fact.GetId()}
	if named != "" {
		ids = append(ids, named, replacementID(fact))
	}
	for _, id := range ids {
		build, err := s.Build(id)
		switch {
		case err != nil:
			return "", nil, err
		case build == nil:
		case fact.GetAgain() != 0 && build.GetAgain() == fact.GetAgain():
			return id, build, nil
		case build.GetAcceptedIndex() > present.GetAcceptedIndex(), present == nil:
			present = build
		}
	}
	switch replaced, err := s.isReplaced(present, named); {
	case err != nil:
		return "", nil, err
	case present == nil:
		return fact.GetId(), nil, nil
	case replaced:
		return successorID(fact, named), nil, nil
	case fact.GetAgain() != 0 && present.State() == wire.StateFailed:
		return replacementID(fact), nil, nil
	}
	return present.GetId(), present, nil
}

// isReplaced takes a build of a key or nil, and the id in the key's row. Under protocol 10, a row could outlast the
// start of a later build with the key's own id. Such a row goes with the record that it names.
func (s *State) isReplaced(build *wire.Build, named string) (bool, error) {
	if build == nil || named == "" || named == build.GetId() || !s.hasRulesOf(11) {
		return false, nil
	}
	last, err := s.storedBuild(named)
	return last == nil || last.GetAcceptedIndex() > build.GetAcceptedIndex(), err
}

// namedBy returns the id in a key's row, or "".
func (s *State) namedBy(key string, newRows map[string]string) (string, error) {
	if id, written := newRows[key]; written {
		return id, nil
	}
	id, err := s.disk.Get(disk.Key(disk.PrefixKey, key))
	return string(id), err
}

// giveKey makes a new build the one that its key names.
func (a *application) giveKey(key string, build *wire.Build) {
	if build.GetId() != key {
		build.Key = key
		a.rename(key, build.GetId())
	} else if a.hasRulesOf(11) && a.named(key) != "" {
		a.rename(key, "")
	}
}

func (a *application) named(key string) string {
	id, err := a.namedBy(key, a.keys)
	a.check(err)
	return id
}

// rename sets a key's row, or with "" deletes it.
func (a *application) rename(key, id string) {
	if a.keys[key] = id; id == "" {
		a.batch.Delete(disk.Key(disk.PrefixKey, key))
	} else {
		a.batch.Set(disk.Key(disk.PrefixKey, key), []byte(id))
	}
}

// dropKey deletes the row of a forgotten build's key, unless that still names a build or holds one back.
func (a *application) dropKey(id string) {
	build, err := a.storedBuild(id)
	a.check(err)
	key := cmp.Or(build.GetKey(), id)
	named := a.named(key)
	if last := named == id || a.hasRulesOf(11) && key == id && named != "" && a.build(named) == nil; !last {
		return
	}
	replaced, err := a.isReplaced(a.build(key), named)
	if a.check(err); !replaced {
		a.rename(key, "")
	}
}
