package state

import (
	"fmt"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A key has an id, which its first build takes. A build that replaces a failed one gets an id of its own, so that both
// can be read, and a row then says which build the key names. See journal/building-again.md.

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
	switch {
	case present == nil:
		return fact.GetId(), nil, nil
	case fact.GetAgain() != 0 && present.State() == wire.StateFailed:
		return replacementID(fact), nil, nil
	}
	return present.GetId(), present, nil
}

// namedBy returns the id in a key's row, or "".
func (s *State) namedBy(key string, newRows map[string]string) (string, error) {
	if id, written := newRows[key]; written {
		return id, nil
	}
	id, err := s.disk.Get(disk.Key(disk.PrefixKey, key))
	return string(id), err
}

func (a *application) rename(key, id string) {
	a.keys[key] = id
	a.batch.Set(disk.Key(disk.PrefixKey, key), []byte(id))
}

// dropKey deletes the row that names a forgotten build, if one does.
func (a *application) dropKey(id string) {
	build, err := a.storedBuild(id)
	if a.check(err); build.GetKey() == "" {
		return
	}
	named, err := a.namedBy(build.GetKey(), a.keys)
	if a.check(err); named == id {
		a.keys[build.GetKey()] = ""
		a.batch.Delete(disk.Key(disk.PrefixKey, build.GetKey()))
	}
}
