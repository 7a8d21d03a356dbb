package ninja

// A step's result is used only if all that the step looked at is the same on this machine, at the
// moment when the result is put in place. What was sent to it is only a guess at that.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// errUnordered says that a step must wait for a task that it does not depend on in the manifest.
var errUnordered = errors.New("it uses a file that another edge makes")

var errUsesGit = errors.New("it uses a .git, which no step gets")

// A differenceError names a file that was not the same for a step as it is here.
type differenceError struct{ path string }

func (e differenceError) Error() string { return "its step did not get this machine's " + e.path }

// A verifier judges the results of one round, in order.
type verifier struct {
	*build
	*round
	sysfs  disk.ID                    // which holds no files, and which no step has
	plain  map[disk.ID]disk.Signature // of files that no edge makes, and that were the same for the steps
	twins  map[[2]disk.ID]bool        // whether it matters which of two files with the same bytes is which
	owners map[content.Digest]disk.ID // scratch, for one step
	found  map[[2]string]error        // whether a step's PATH gives another program for a name than the user's
}

// acceptRound puts in place each result that stands, and releases the other tasks.
func (b *build) acceptRound(r *round, culprit *offer) error {
	b.files.Rescan()
	b.identifyPaths()
	r.wrote = map[disk.ID]*offer{}
	v := &verifier{b, r, b.files.Child(disk.Root, "sys"), map[disk.ID]disk.Signature{}, map[[2]disk.ID]bool{}, map[content.Digest]disk.ID{}, map[[2]string]error{}}
	var unrun []*task
	for _, o := range r.offers {
		t, result := o.task, r.results[o]
		switch {
		case slices.ContainsFunc(t.allNeeds(), func(need *task) bool { return need.phase != done }):
			b.release(t)
		case o.job == nil:
			b.finishPhony(t)
		case result == nil && r.failure == nil:
			return fmt.Errorf("build %s succeeded, but lists no step for %s", r.id, t.name)
		case result == nil:
			unrun = append(unrun, t)
		default:
			if err := v.accept(o, result); err != nil {
				return err
			}
		}
	}
	// If the failure is real they may not be wanted, and if not they may need what it teaches.
	if culprit != nil && culprit.task.here != "" && culprit.task.phase == active {
		culprit.task.followers = append(culprit.task.followers, unrun...)
		return nil
	}
	for _, t := range unrun {
		b.release(t)
	}
	return nil
}

func (v *verifier) accept(o *offer, result *result) error {
	t := o.task
	record, err := v.verify(o, result)
	_, differs := errors.AsType[differenceError](err)
	switch {
	case errors.Is(err, errUnordered):
		v.release(t)
	case differs:
		v.spurious = v.spurious || result.entry == nil
		v.retry(t, err.Error())
	case result.entry == nil: // only this machine can tell whether ninja would fail too
		t.attempts++
		t.here, t.mayReturn = "it failed on the cluster", result.seen == nil && t.attempts < maxAttempts
		v.release(t)
	case err != nil:
		t.here, t.lasting = err.Error(), result.seen != nil && o.job.Compiles()
		v.release(t)
	default:
		return v.place(o, result, record)
	}
	return nil
}

// verify returns the record of a step's looks, or why its result cannot be used.
func (v *verifier) verify(o *offer, result *result) (*state.Record, error) {
	t, seen := o.task, result.seen
	if seen == nil || seen.unbounded {
		return nil, errors.New("not all that it looked at is known")
	}
	for _, read := range v.responses[t] {
		if v.files.Sign(read.file, disk.Bytes) != read.signature {
			t.job, v.responses[t] = nil, nil
			return nil, errUnordered
		}
	}
	r := &state.Record{Remote: true}
	r.Command = v.hashCommand(t, r)
	var problem error
	var differing []disk.ID
	for _, number := range seen.nodes {
		err := v.verifyLook(o, result, r, v.paths.ids[number])
		if _, differs := errors.AsType[differenceError](err); differs {
			differing = append(differing, v.paths.ids[number])
		}
		if problem == nil || errors.Is(err, errUnordered) {
			problem = err
		}
	}
	if slices.ContainsFunc(differing, func(id disk.ID) bool { return layout.IsGits(v.files.Path(id)) }) {
		return nil, errUsesGit
	}
	v.learnMissed(v.base, differing)
	for _, number := range seen.listings {
		if err := v.verifyListing(o, r, v.paths.ids[number]); problem == nil {
			problem = err
		}
	}
	if problem != nil || result.entry == nil {
		return nil, problem
	}
	if err := v.verifyTemporaries(o, result, r); err != nil {
		return nil, err
	}
	if err := v.verifyEffects(o, result); err != nil {
		return nil, err
	}
	if err := v.verifyFiles(o, r); err != nil {
		return nil, err
	}
	if !seen.HoldsPath {
		if err := v.verifyMove(o, r); err != nil {
			return nil, err
		}
	}
	return r, v.verifySurroundings(o, seen, r)
}

// shown returns what a step found at id.
func (v *verifier) shown(o *offer, id disk.ID) content.Node {
	if writer := v.wrote[id]; writer != nil && o.follows(writer) {
		return v.files.Node(id)
	}
	return v.base.Node(id)
}

// follows reports whether a step had another's outputs in its tree.
func (o *offer) follows(other *offer) bool {
	if o.ancestors == nil {
		o.ancestors = map[*offer]bool{}
		for pending := slices.Clone(o.needs); len(pending) > 0; pending = pending[1:] {
			if next := pending[0]; !o.ancestors[next] {
				o.ancestors[next], pending = true, append(pending, next.needs...)
			}
		}
	}
	return o.ancestors[other]
}

func (v *verifier) verifyLook(o *offer, result *result, r *state.Record, id disk.ID) error {
	t, made := o.task, len(v.makersOf(id)) > 0
	signature, known := v.plain[id]
	if made || !known {
		shown, here := v.shown(o, id), content.Node{}
		switch {
		case shown.Kind == 0 && (id == v.sysfs || v.isOwn(o, result, id)):
			return nil
		case v.files.Refused(id): // the step found nothing, where the command gets an error
			return fmt.Errorf("%s cannot be looked at", v.files.Path(id))
		case made && v.awaitMakersOf(t, id):
			return errUnordered
		case !made || !v.isLeftover(t, id) || shown.Kind == content.KindDirectory:
			here, signature = v.files.Node(id), v.files.Sign(id, disk.Bytes)
		default:
			signature = disk.Absent
		}
		if shown != here || (signature == disk.Absent) != (here.Kind == 0) || v.files.Stat(v.files.Parent(id)).IsLink() {
			return differenceError{v.files.Path(id)}
		}
		if !made {
			v.plain[id] = signature
		}
	}
	if signature == disk.Absent {
		r.Missed = append(r.Missed, id)
	} else {
		r.Found = append(r.Found, state.Look{File: id, Sight: disk.Bytes, Signature: signature})
	}
	return nil
}

// isOwn reports whether a file that a step found absent is one whose old bytes make no difference to its command.
func (v *verifier) isOwn(o *offer, result *result, id disk.ID) bool {
	t := o.task
	if slices.Contains(v.makersOf(id), t) && (t.declares(id) || v.made(t, id)) {
		return true
	}
	if name := v.files.Name(id); o.Rspfile != "" && name == path.Base(o.Rspfile) && id == v.locate(o.Rspfile) ||
		o.Depfile != "" && name == path.Base(o.Depfile) && id == v.locate(o.Depfile) {
		return true
	}
	// A compiler writes its other files afresh. No step may write over one that could be the user's, or is another edge's.
	return slices.ContainsFunc(result.files, func(f file) bool { return f.id == id }) && (!v.files.Stat(id).Exists() ||
		(o.job.Compiles() || o.job.Links()) &&
			!slices.ContainsFunc(v.makersOf(id), func(m *task) bool { return m.Edge != nil }) &&
			(v.isScratch(id) || v.isOld(t, id)))
}

func (v *verifier) verifyListing(o *offer, r *state.Record, dir disk.ID) error {
	names, _ := disk.ReadNames(v.files.Path(dir)) // the look at it tells if it has gone
	same := !slices.ContainsFunc(v.base.Children(dir), func(id disk.ID) bool {
		return !v.files.Stat(id).Exists() || v.isLeftover(o.task, id)
	})
	for _, name := range names {
		if id := v.files.Child(dir, name); v.shown(o, id).Kind == 0 && v.isSettled(id) && !slices.Contains(bookkeeping, name) {
			if layout.IsGits(v.files.Path(dir)) || name == ".git" && v.files.Stat(id).IsLink() {
				return errUsesGit
			}
			same = false
		}
	}
	if !same {
		v.learn(dir, disk.Listed)
		return differenceError{v.files.Path(dir) + "/"}
	}
	r.Found = append(r.Found, state.Look{File: dir, Sight: disk.Listed, Signature: v.signNames(o.task, dir, names)})
	return nil
}

// verifyTemporaries judges the files that a step made only because their names were free. The tools that are understood draw another name if one is taken.
func (v *verifier) verifyTemporaries(o *offer, result *result, r *state.Record) error {
	if v.declarationOf(o.task) == nil {
		return nil
	}
	for _, shaped := range result.seen.Temporary {
		dir := v.fromTree(path.Dir(shaped))
		if !v.inProject(dir) { // as in /tmp, which a step has to itself
			continue
		}
		names, _ := disk.ReadNames(v.files.Path(dir)) // the look at it tells if it has gone
		for _, name := range names {
			if id := v.files.Child(dir, name); observe.Shape(name) == path.Base(shaped) && v.shown(o, id).Kind == 0 && !v.isOwn(o, result, id) {
				return fmt.Errorf("it may use %s", v.files.Path(id))
			}
		}
		r.Found = append(r.Found, state.Look{File: dir, Sight: disk.Listed, Signature: v.signNames(o.task, dir, names)})
	}
	return nil
}

func (v *verifier) verifyEffects(o *offer, result *result) error {
	if len(result.seen.Removed) > 0 {
		return fmt.Errorf("it removes %s", v.files.Path(v.fromTree(result.seen.Removed[0])))
	}
	for _, f := range result.files {
		switch stat := v.files.Stat(f.id); {
		case !v.inProject(f.id):
			return fmt.Errorf("it writes %s, outside the project", v.files.Path(f.id))
		case f.node.Kind == content.KindDirectory && stat.IsDir():
		case stat.IsDir() || v.shown(o, f.id).Kind != 0:
			return fmt.Errorf("it changes %s", v.files.Path(f.id))
		case f.staged == "" && f.node.Kind != content.KindDirectory && !v.isInPlace(&f):
			return differenceError{v.files.Path(f.id)}
		}
	}
	for _, name := range o.task.outputNames() {
		if id := v.locate(name); !slices.ContainsFunc(result.files, func(f file) bool { return f.id == id }) {
			return errors.New("it leaves an output unwritten")
		}
	}
	return nil
}

// identifying matches the text by which it matters to a compiler which of two equal system headers it has met.
var identifying = lazy.Regexp(`\bonce\b"|pragma\s+once|#\s*import|#\s*include\s*"|__FILE`)

// verifyFiles looks for a use of what content does not keep: a file's mode, or its time and inode, by which compilers tell equal headers apart.
func (v *verifier) verifyFiles(o *offer, r *state.Record) error {
	if o.job.Copies && v.declarationOf(o.task) == nil {
		for _, name := range o.job.Reads {
			if stat := v.statOf(name); stat.Exists() && !v.hasPlainMode(stat) {
				return fmt.Errorf("%s has the mode %o", name, stat.Mode&0o7777)
			}
		}
	}
	if !o.job.Compiles() {
		return nil
	}
	clear(v.owners)
	for _, look := range r.Found {
		node := v.files.Node(look.File)
		if node.Kind != content.KindFile || node.Size == 0 {
			continue
		}
		if v.textHas(look.File, v.timing, comparesTimes) {
			return fmt.Errorf("%s has the compiler compare the times of files", v.files.Path(look.File))
		}
		twin, has := v.owners[node.Digest]
		if v.owners[node.Digest] = look.File; !has {
			continue
		}
		pair := [2]disk.ID{twin, look.File}
		matters, known := v.twins[pair]
		if !known {
			text, err := os.ReadFile(v.files.Path(twin))
			isSystem := !slices.ContainsFunc(pair[:], func(id disk.ID) bool { return !step.Within(v.files.Path(id), "/usr") || v.inProject(id) })
			matters = err != nil || !bytes.Contains(text, []byte{0}) && (!isSystem || identifying().Match(text))
			v.twins[pair] = matters
		}
		if matters {
			return fmt.Errorf("it includes both %s and %s, which have the same bytes", v.files.Path(twin), v.files.Path(look.File))
		}
	}
	return nil
}

// dependencyPragmas are two, since a pattern that begins with fixed text is found much faster.
var dependencyPragmas = []*regexp.Regexp{regexp.MustCompile(`GCC[\s\\]+dependency`), regexp.MustCompile(`clang[\s\\]+dependency`)}

// comparesTimes reports whether a text has "#pragma GCC dependency".
func comparesTimes(text []byte) bool {
	return slices.ContainsFunc(dependencyPragmas, func(pragma *regexp.Regexp) bool { return pragma.Match(text) })
}

// textHas searches a file unless the answers have its content. It spares the system's files and the tools.
func (v *verifier) textHas(id disk.ID, answers map[content.Digest]bool, search func([]byte) bool) bool {
	node := v.files.Node(id)
	has, known := answers[node.Digest]
	if known || node.Kind != content.KindFile {
		return has
	}
	if name := v.files.Path(id); v.inProject(id) || !step.Within(name, "/usr") && !node.Executable {
		text, err := os.ReadFile(name)
		has = err != nil || search(text)
	}
	answers[node.Digest] = has
	return has
}

// aboutItself begins the kernel's paths at which the tools that are understood look as they start, whatever their work is.
var aboutItself = []string{
	"/proc/self/exe", "/proc/self/fd", "/proc/self/maps", "/proc/filesystems", "/proc/mounts", "/sys/fs/selinux", "/sys/devices/system/cpu", "/dev/shm/",
}

// verifySurroundings judges what a step asked beyond its files, and adds to r the looks that the user's PATH would have taken.
func (v *verifier) verifySurroundings(o *offer, seen *sighting, r *state.Record) error {
	understood := v.declarationOf(o.task) == nil
	for _, program := range seen.Programs {
		if understood && !predict.IsHelper(program) {
			return fmt.Errorf("it runs %s", program)
		}
	}
	for _, sought := range seen.Outside {
		switch dir, name := path.Split(sought); {
		case sought == "/dev/urandom" && slices.ContainsFunc(o.job.Calls, func(call command.Call) bool { return call.Tool == command.CMake }): // for temporary names
		case command.HasAnyPrefix(sought, "/proc/", "/sys/", "/dev/") && !command.HasAnyPrefix(sought, aboutItself...):
			return fmt.Errorf("it reads %s", sought)
		case sought == command.ClockProbe && understood && o.job.Compiles():
			return errors.New("it uses the date or the time")
		case dir != command.PathProbe+"/":
		default:
			if err := v.verifySearch(o, name, r); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifySearch judges a step's search for a program against the user's PATH as it is now, since an edge may have put one there.
func (v *verifier) verifySearch(o *offer, name string, r *state.Record) error {
	ids := v.searchOfPath(name)
	if slices.ContainsFunc(ids, func(id disk.ID) bool { return !v.files.Stat(id).IsDir() && v.awaitMakersOf(o.task, id) }) {
		return errUnordered
	}
	key := [2]string{o.Env["PATH"], name}
	if _, known := v.found[key]; !known {
		now := v.machine.FindNow(name)
		if v.found[key] = nil; now != v.machine.Find(name) || now != v.searchFor(o, name) {
			v.found[key] = fmt.Errorf("it runs %s", cmp.Or(now, name))
		}
	}
	for _, id := range ids {
		if v.wrote[id] != nil && !v.files.Stat(id).IsDir() {
			return fmt.Errorf("it runs %s", v.files.Path(id))
		} else if signature := v.files.Sign(id, disk.Bytes); signature == disk.Absent {
			r.Missed = append(r.Missed, id)
		} else if !v.files.Stat(id).IsDir() {
			r.Found = append(r.Found, state.Look{File: id, Signature: signature})
		}
	}
	return v.found[key]
}

// searchFor returns the program that a step's PATH gives for a name.
func (b *build) searchFor(o *offer, name string) string {
	key := o.Env["PATH"] + "/" + name
	found, known := b.programs[key]
	if !known {
		found = b.machine.Search(o.path, name)
		b.programs[key] = found
	}
	return found
}

// searchOfPath returns all that the user's shell looks at to find a program.
func (b *build) searchOfPath(name string) []disk.ID {
	ids, known := b.searches[name]
	if known {
		return ids
	}
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		b.files.Resolve(b.dir, path.Join(dir, name), true, func(id disk.ID) {
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		})
		if path.Join(dir, name) == b.machine.Find(name) {
			break
		}
	}
	b.searches[name] = ids
	return ids
}
