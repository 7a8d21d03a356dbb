package ninja

// A build that is cut short hides from ninja the runs that ninja would have skipped, until Quarry builds again.

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// noteOldTimes follows a run. If ninja would have skipped that, and the build is then cut short, the outputs get their
// old times back. Or else the edges after it would be due, and run with no guard. Quarry goes by the bytes, and still runs them.
func (b *build) noteOldTimes(t *task) error {
	asked, times := b.verdictOn(t, map[*task]*verdict{}).runs, map[string]int64{}
	for i, name := range t.outputNames() {
		id, was := b.locate(name), b.viewOf(t).times[i]
		stat, name := b.files.Stat(id), b.files.Path(id)
		switch _, known := b.oldTimes[name]; {
		case known && asked:
			times[name] = 0
		case !known && !asked && stat.IsRegular() && stat.Links == 1 && stat.Modified > was && !b.isDated(id):
			times[name] = was
		}
	}
	return b.oweTimes(times)
}

func (b *build) oweTimes(times map[string]int64) error {
	if len(times) == 0 {
		return nil
	}
	maps.Copy(b.oldTimes, times)
	err := b.startWarden()
	b.warden.tell(notice{Edge: "|times", Debt: debt{Times: times}}) // no edge has that name
	return err
}

// oldTimesFile holds what restoreTimes was last given, as a gob.
func (p *Project) oldTimesFile() string { return filepath.Join(p.runner.Dir, state.Dir, "old-times-1") }

// restoreTimes leaves alone a file whose time is 0.
func (p *Project) restoreTimes(times map[string]int64) error {
	if len(times) == 0 {
		return nil
	}
	var list bytes.Buffer
	_ = gob.NewEncoder(&list).Encode(times) // no such map can fail
	err := os.WriteFile(p.oldTimesFile(), list.Bytes(), 0o666)
	for name, modified := range times {
		if modified != 0 && disk.StatOf(name).IsRegular() {
			err = errors.Join(err, os.Chtimes(name, time.Time{}, time.Unix(0, modified)))
		}
	}
	return err
}

// renewTimes takes back restoreTimes, once this build knows what ninja would do. Or else an install that goes by times would skip the new bytes.
// Outputs that the targets do not need are left to a later build.
func (b *build) renewTimes() error {
	list, err := os.ReadFile(b.oldTimesFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var times map[string]int64
	_ = gob.NewDecoder(bytes.NewReader(list)).Decode(&times) // if it was cut short, no time had been changed
	maps.DeleteFunc(times, func(name string, modified int64) bool {
		stat := disk.StatOf(name)
		return !stat.IsRegular() || stat.Modified != modified
	})
	err = b.oweTimes(times)
	var needed []disk.ID
	for name := range times {
		id := b.files.Below(disk.Root, name)
		if i := slices.IndexFunc(b.makersOf(id), func(m *task) bool { return m.planned && m.declares(id) }); i >= 0 {
			b.viewOf(b.makersOf(id)[i])
			needed = append(needed, id)
		}
	}
	now := time.Now()
	for _, id := range needed {
		err = errors.Join(err, b.setTime(id, now))
	}
	if err != nil || len(needed) < len(times) {
		return err
	}
	return os.Remove(b.oldTimesFile())
}
