package ninja

// A command that dies with its machine, or loses the cluster, cannot tell how it has ended. So its build directory
// has that until it is told, and the next command there, which holds the lock, tells it.

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// untoldDir has an untoldEnd under the id of each such command.
const untoldDir = state.Dir + "/untold"

type untoldEnd struct {
	User    string
	Failure *step.Failure
	Born    int64 // of untoldDir, since the command may still run in the original of a copy
}

func (p *Project) noteEnd(id string, failure *step.Failure) {
	dir := p.runner.Path(untoldDir)
	end := untoldEnd{User: p.options.Submit.User}
	if failure != nil {
		end.Failure = &step.Failure{Name: failure.Name, Step: failure.Step}
	}
	_ = os.MkdirAll(dir, 0o777) // the build needs none of this
	end.Born = disk.Born(dir)
	text, _ := json.Marshal(end)
	_ = os.WriteFile(dir+"/"+id, text, 0o666)
}

func (p *Project) forgetEnd(id string) {
	_ = os.Remove(p.runner.Path(untoldDir + "/" + id)) // the next command finds it told
}

func (p *Project) tellEarlierEnds(ctx context.Context) {
	dir := p.runner.Path(untoldDir)
	ids, _ := disk.ReadNames(dir) // there may be none
	if p.offline || p.options.Nested {
		return
	}
	ctx, stop := context.WithTimeout(ctx, endPatience)
	defer stop()
	for _, id := range ids {
		var end untoldEnd
		if json.Unmarshal([]byte(readText(dir+"/"+id)), &end) == nil && end.Born == disk.Born(dir) {
			p.tellEarlierEnd(ctx, id, end)
		}
		if ctx.Err() == nil {
			p.forgetEnd(id)
		}
	}
}

func (p *Project) tellEarlierEnd(ctx context.Context, id string, end untoldEnd) {
	// The cluster refuses to follow a command with no end, and to cancel one that is unknown or another user's.
	_, err := p.farm.Follow(ctx, id, client.Listener{})
	if _, refused := errors.AsType[*client.InputError](err); !refused {
		return
	} else if _, err := p.farm.Cancel(ctx, id); err == nil {
		earlier := &Project{farm: p.farm, options: Options{Submit: client.Options{User: end.User}}}
		_ = earlier.submitEnd(ctx, &Outcome{ID: id, Failure: end.Failure}) // this build does not need it
	}
}
