package ninja

// This file works out which files the steps of a wave get.

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/parallel"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// loaderDirs are where a program that the project vouches for is first taken to find its libraries.
var loaderDirs, _ = filepath.Glob("/lib/*-linux-*")

// takeSnapshot gathers what the offers name, what they and their tools have been seen to read, and what they may include.
func (b *build) takeSnapshot(ctx context.Context, offers []*offer) *snapshot.Snapshot {
	var guessed []predict.Guess
	followed := b.followedBefore(offers)
	b.await(func() { guessed = b.guess(offers, followed) })
	b.files.Rescan()
	outputs := map[disk.ID]bool{}
	for _, o := range offers {
		for _, id := range o.task.outputs {
			outputs[id] = true
		}
	}
	base := snapshot.New(b.files, func(id disk.ID) bool { return !outputs[id] && b.isSettled(id) })
	add := func(name string) { b.files.Resolve(b.dir, name, true, base.Add) }
	tools := map[*trial]bool{}
	for _, o := range offers {
		t := o.task
		for _, id := range t.outputs {
			base.Add(b.files.Parent(id))
		}
		for _, name := range t.job.Reads {
			add(name)
		}
		for _, name := range slices.Concat(t.job.Writes, t.job.Owns, []string{o.Rspfile}) {
			add(filepath.Dir(name))
		}
		for _, trial := range o.all {
			tools[trial] = true
		}
	}
	for _, dir := range append(slices.Clone(b.mounts), b.dir) {
		base.Add(dir)
	}
	add(b.machine.Env["PWD"])
	guessed = append(guessed, b.addSeen(base, offers, tools)...)
	b.addConfirmed(ctx, base, offers, b.addGuessed(base, guessed, tools))
	base.Finish(b.parts())
	return base
}

// parts returns the name of each part of a step's tree.
func (b *build) parts() map[disk.ID]string {
	parts := map[disk.ID]string{disk.Root: rootPart}
	for i, mount := range b.translator.Workspace.Mounts {
		parts[b.mounts[i]] = mount.Name
	}
	return parts
}

// addSeen adds what the tools read, and what the cluster has had for the offers before. An offer may no longer
// need the other files of its record, so it returns those as guesses.
func (b *build) addSeen(base *snapshot.Snapshot, offers []*offer, tools map[*trial]bool) (guesses []predict.Guess) {
	sights, guessed := maps.Clone(b.learnt), map[disk.ID]bool{}
	add := func(record *state.Record, o *offer) {
		take := func(look state.Look) {
			switch id, stat := look.File, b.files.Stat(look.File); {
			case o == nil || stat.IsDir() || record.Remote && b.files.Sign(id, look.Sight) == look.Signature:
				sights[id] = max(sights[id], look.Sight)
			case !guessed[id] && stat.Exists():
				guessed[id], guesses = true, append(guesses, predict.Guess{Path: b.files.Path(id), Odds: predict.Likely, Doubter: o.compile()})
			}
		}
		for _, look := range record.Found {
			if !isBeyondBytes(look) { // the edge was a script then
				take(look)
			}
		}
		for _, id := range record.Missed {
			base.Add(b.files.Parent(id))
			take(state.Look{File: id})
		}
	}
	for tool := range tools {
		add(&tool.Record, nil)
	}
	var roamed []state.Look
	for _, o := range offers {
		switch record := o.task.record; {
		case record == nil:
		case !record.Remote && b.roamsHere(o.task):
			roamed = append(roamed, slices.DeleteFunc(slices.Clone(record.Found), isBeyondBytes)...)
		default:
			add(record, o)
		}
	}
	for _, look := range b.public(roamed) {
		sights[look.File] = max(sights[look.File], look.Sight)
	}
	for id, sight := range sights {
		if base.Add(id); sight == disk.Listed {
			base.List(id)
		}
	}
	return guesses
}

func isBeyondBytes(look state.Look) bool {
	return look.Sight == disk.Owned || look.Sight == disk.Backdated
}

// roamsHere reports whether a task's command may look at more on this machine than as a step, since it has the user's home and variables.
func (b *build) roamsHere(t *task) bool { return b.declarationOf(t) != nil }

// installed matches the paths of the system's programs and of what they load. Its settings may hold credentials.
var installed = lazy.Regexp(`^(/usr(/local)?/(s?bin|lib[^/]*|share)|/s?bin|/lib(x?32|64)?)(/|$)`)

// public returns those looks of a run on this machine whose files may be sent although no step has asked for them:
// the project's that git shares, and the system's that every user may read.
func (b *build) public(looks []state.Look) []state.Look {
	var projects []string
	for _, look := range looks {
		if b.inProject(look.File) {
			projects = append(projects, b.files.Path(look.File))
		}
	}
	standings := b.standings(projects)
	return slices.DeleteFunc(slices.Clone(looks), func(look state.Look) bool {
		name := b.files.Path(look.File)
		if b.inProject(look.File) {
			return standings[name] != git.Shared
		}
		const readableByAll = 0o004
		for id := look.File; id != disk.Root; id = b.files.Parent(id) {
			if b.files.Stat(id).Mode&readableByAll == 0 {
				return true
			}
		}
		return !installed().MatchString(name)
	})
}

// compile returns an offer's first call that has a source, or nil.
func (o *offer) compile() *command.Compiler {
	for _, call := range o.job.Calls {
		if call.Compiler != nil && len(call.Compiler.Sources) > 0 {
			return call.Compiler
		}
	}
	return nil
}

// followedBefore returns the files that are as the offers' last steps found them, if each has had one. The records
// have all that those led to, unless a macro now leads elsewhere.
func (b *build) followedBefore(offers []*offer) map[string]bool {
	met, paths := make([]bool, b.files.Len()), map[string]bool{}
	for _, o := range offers {
		r := o.task.record
		if r == nil || !r.Remote || o.task.attempts > 0 || r.Command != b.hashCommand(o.task, r) {
			return nil
		}
		for _, look := range r.Found {
			if id := look.File; !met[id] && look == b.lookAt(id, disk.Bytes) {
				met[id], paths[b.files.Path(id)] = true, true
			}
		}
	}
	return paths
}

// guess returns the files that the offers' sources and libraries lead to. It needs no lock.
func (b *build) guess(offers []*offer, followed map[string]bool) []predict.Guess {
	scanner := predict.NewScanner(b.runner.Dir)
	scanner.Followed = followed
	for _, o := range offers {
		scanner.Expect(o.task.outputNames())
	}
	var whole sync.Map
	parallel.For(len(offers), func(i int) {
		o := offers[i]
		for _, call := range o.job.Calls {
			switch c := call.Compiler; call.Tool {
			case command.Driver:
				for _, tool := range o.tools[c] {
					if len(tool.Libraries) > 0 {
						scanner.Link(c, tool.Libraries)
					} else {
						scanner.Compile(c, tool.Includes)
					}
				}
			case command.Declared:
				scanner.Program(cmp.Or(b.machine.Search(o.path, call.Words[0]), call.Words[0]), loaderDirs)
			case command.Archiver:
				for _, member := range o.job.Reads {
					scanner.Archive(member)
				}
			default:
			}
		}
		for _, input := range o.inputs {
			whole.Store(input, true)
		}
	})
	found := scanner.Found()
	for input := range whole.Range {
		name, _ := input.(string)
		found = append(found, b.guessWithin(name)...)
	}
	return found
}

// guessWithin returns a declared input and all that lies in it. To name a directory is not to name what git ignores there, or what its links lead to.
func (b *build) guessWithin(input string) []predict.Guess {
	found := []predict.Guess{{Path: input, Odds: predict.Sure}}
	top, err := filepath.EvalSymlinks(input)
	if info, _ := os.Stat(top); err != nil || info == nil || !info.IsDir() {
		return found
	}
	var names []string
	_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil: // a step that needs what cannot be read runs here
		case entry.Name() == ".git" && entry.IsDir():
			return fs.SkipDir
		case entry.Type() == fs.ModeSymlink:
			found = append(found, predict.Guess{Path: path, Odds: predict.Possible})
		default:
			names = append(names, path)
		}
		return nil
	})
	standings := b.standings(names)
	whole, _ := new(git.Checkouts).IgnoredDirectories(context.Background(), []string{top})
	for _, name := range names {
		if standings[name] != git.Ignored || whole[top] {
			found = append(found, predict.Guess{Path: name, Odds: predict.Sure})
		}
	}
	return found
}

// addGuessed adds the tools' own files, the project's that git would share, and those that a job is sure to look for, unless they
// are sources that git ignores. Any other may be private, also if it lies in a repository, as a home may. It returns those, each with the best guess that leads to it.
func (b *build) addGuessed(base *snapshot.Snapshot, guessed []predict.Guess, tools map[*trial]bool) map[disk.ID]predict.Guess {
	own := b.toolsDirectories(tools)
	withheld, built := map[disk.ID]predict.Guess{}, func(id disk.ID) bool { return b.isScratch(id) || len(b.makersOf(id)) > 0 }
	var sources []string
	for _, guess := range guessed {
		b.files.Resolve(disk.Root, guess.Path, true, func(id disk.ID) {
			switch best, met := withheld[id]; {
			case base.Sends(id) || best.Odds >= guess.Odds:
			case built(id) && guess.Odds == predict.Sure || slices.ContainsFunc(own, func(dir disk.ID) bool { return b.files.Within(id, dir) }):
				base.Add(id)
			case b.isSettled(id):
				if withheld[id] = guess; !met && !built(id) {
					sources = append(sources, b.files.Path(id))
				}
			}
		})
	}
	var standings map[string]git.Standing
	b.await(func() { standings = b.standings(sources) })
	for id, guess := range withheld {
		if standing := standings[b.files.Path(id)]; standing == git.Shared && b.inProject(id) || standing != git.Ignored && guess.Odds == predict.Sure {
			base.Add(id)
		}
	}
	maps.DeleteFunc(withheld, func(id disk.ID, _ predict.Guess) bool { return base.Sends(id) })
	return withheld
}

// toolsDirectories returns those that the tools search whoever runs them.
func (b *build) toolsDirectories(tools map[*trial]bool) (own []disk.ID) {
	var users, usersTrees []disk.ID
	for name, value := range b.machine.Env { // $CPATH and its kin put the user's directories among the tools'
		for _, dir := range filepath.SplitList(value) {
			users = append(users, b.files.Resolve(b.dir, dir, true, nil))
			if name != "LIBRARY_PATH" && name != "LPATH" {
				continue
			}
			for _, beside := range []string{"", "/../lib", "/../lib32", "/../lib64", "/../libx32"} { // GCC searches these, and below them
				if id := b.files.Resolve(b.dir, cmp.Or(dir, ".")+beside, true, nil); !step.Within(b.files.Path(id), "/usr") {
					usersTrees = append(usersTrees, id)
				}
			}
		}
	}
	for tool := range tools {
		for _, dir := range slices.Concat(tool.Includes, tool.Libraries) {
			id := b.files.Resolve(b.dir, dir, true, nil)
			isUsers := slices.Contains(users, id) || slices.ContainsFunc(usersTrees, func(tree disk.ID) bool { return b.files.Within(id, tree) })
			if !slices.Contains(own, id) && !isUsers && !b.files.Within(b.dir, id) {
				own = append(own, id)
			}
		}
	}
	return own
}

// addConfirmed runs the preprocessor here for the compiles that may include a withheld file, or that have lacked one, and adds those that it looks for.
func (b *build) addConfirmed(ctx context.Context, base *snapshot.Snapshot, offers []*offer, withheld map[disk.ID]predict.Guess) {
	doubters := map[*command.Compiler]predict.Odds{}
	for id, guess := range withheld {
		doubters[guess.Doubter], b.withheld[id] = max(doubters[guess.Doubter], guess.Odds), true
	}
	var commands []local.Command
	for _, o := range offers {
		for _, call := range o.job.Calls {
			// What an earlier run looked at has been added, and is most likely all.
			c := call.Compiler
			if c != nil && len(c.Sources) > 0 && len(withheld) > 0 && (o.task.attempts > 0 || doubters[c] == predict.Likely || doubters[c] == predict.Possible && o.task.record == nil) {
				commands = append(commands, local.Command{Text: c.Preprocessing() + " >/dev/null", Observation: new(local.Observation)})
			}
		}
	}
	b.await(func() { parallel.For(len(commands), func(i int) { b.runner.Run(ctx, commands[i]) }) }) // one that fails has only confirmed less
	for id := range withheld {
		name := b.files.Path(id)
		if slices.ContainsFunc(commands, func(c local.Command) bool { return c.Observation.Files[name] != nil }) {
			b.learn(id, disk.Bytes)
			base.Add(id)
		}
	}
}

// learn has every later step get a file.
func (b *build) learn(id disk.ID, sight disk.Sight) { b.learnt[id] = max(b.learnt[id], sight) }

// learnMissed has later steps get the files that one step lacked. Of several, it may have looked for some only for want
// of another, and the order is not known. So those that may be private wait until one is missed alone, or is read here.
// One that git ignores is not sent for a step that only came upon its name in a listing.
func (b *build) learnMissed(base *snapshot.Snapshot, missed []disk.ID) {
	var doubtful []string
	for _, id := range missed {
		if (len(missed) > 1 || base.Has(id)) && !b.files.Stat(id).IsDir() && !b.isScratch(id) && len(b.makersOf(id)) == 0 {
			doubtful = append(doubtful, b.files.Path(id))
		}
	}
	standings := b.standings(doubtful)
	for _, id := range missed {
		if standings[b.files.Path(id)] != git.Ignored && (len(missed) == 1 || !b.withheld[id] || b.files.Stat(id).IsDir()) {
			b.learn(id, disk.Bytes)
		}
	}
}

// learnFrom takes note of what a task read here, after it could not be run on the cluster.
func (b *build) learnFrom(t *task) {
	if t.attempts == 0 {
		return
	}
	b.spurious = true
	looks := t.record.Found
	if b.roamsHere(t) {
		looks = b.public(looks)
	}
	for _, look := range slices.DeleteFunc(slices.Clone(looks), isBeyondBytes) {
		b.learn(look.File, look.Sight)
	}
}
