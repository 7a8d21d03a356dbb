// Package differential compares "quarry ninja" with ninja on random projects.
//
// A seed gives a project and a few turns. In each, a checkout is edited and then built by one of the
// two tools. What Quarry leaves must equal a clean build by ninja at the same path, in bytes and modes,
// unless it refuses where ninja would be wrong, and its advice then gets there. Ninja also builds a copy before each of
// Quarry's builds: only the commands that it runs may really run, and no file that it keeps may be lost,
// even by a kill.
// TestUsersWork has projects that write among the sources, and a user who works everywhere.
// To run other seeds than the usual few:
//
//	go test ./test/ninja/differential -seeds 1-2000 -parallel 8 -timeout 0
//
// With -keep DIR, the checkouts of the seeds that fail stay in DIR.
package differential

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

var (
	seeds = flag.String("seeds", "1-6", "the `FIRST-LAST` seeds to run")
	keep  = flag.String("keep", "", "work in this absolute `directory`, and leave the seeds that fail there")
)

// Every checkout has this file, which git ignores and no edge looks for.
const (
	secretName = "private-credentials.env"
	secretText = "PASSWORD=stays on the user's machine\n"
)

// ownSecret is the text of the ignored files that a seed's sources name, but no compiler reaches.
func ownSecret(seed uint64) string { return fmt.Sprintln("#error the secret of seed", seed) }

func TestMain(m *testing.M) {
	local.Main()
	view.Main()
	harness.Main(m)
}

func seedRange(t *testing.T) (first, last uint64) {
	if _, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last); err != nil || first > last {
		t.Fatalf("-seeds is %q, not FIRST-LAST", *seeds)
	}
	return first, last
}

func TestSeeds(t *testing.T) {
	var seeds []uint64
	for seed, last := seedRange(t); seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	playSeeds(t, seeds...)
}

func playSeeds(t *testing.T, seeds ...uint64) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/g++", "/usr/bin/clang++", "/usr/bin/ld.gold", "/usr/bin/git")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "2", "--slots", "8")
	var excused atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				dir := workDir(t, seed)
				if play(user{t, harness.TempDir(t), cluster.Config()}, plan(seed, dir)) {
					excused.Add(1)
				}
				cluster.Workspace(t).Quarry("cat", harness.Digest(ownSecret(seed))).Expect(t, 1)
			})
		}
	})
	fmt.Printf("In %d of %d seeds, a listed edge excused a difference.\n", excused.Load(), len(seeds))
	checkSecretStayedHome(t, cluster)
}

// TestSeedsThatOnceFailed has a stale dyndep file, and overwritten outputs on which their commands would build.
func TestSeedsThatOnceFailed(t *testing.T) { playSeeds(t, 716, 725, 749, 839) }

func workDir(t *testing.T, seed uint64) string {
	if *keep == "" {
		return harness.TempDir(t)
	}
	dir := filepath.Join(*keep, fmt.Sprint(seed))
	t.Cleanup(func() {
		if !t.Failed() {
			harness.Check(t, os.RemoveAll(dir))
		}
	})
	return dir
}

// A reference is what ninja alone does with a turn.
type reference struct {
	clean outcome
	// again is ninja's next build, with no edit.
	again outcome
	// incremental is ninja's build of the turn's edits, after a clean build of what came before.
	incremental outcome
	// skipsLink says that the asset's time has come back, and that ninja would skip its link had it built every turn.
	skipsLink bool
}

// references builds at the checkouts' own paths, so it goes before the turns themselves.
func references(u user, turns []turn) []reference {
	references := make([]reference, len(turns))
	for i, turn := range turns {
		checkOut(u.t, nil, turn.project, inPlace)
		clean := u.ninja(turn.project)
		if (clean.code != 0) != (len(turn.project.failing) > 0) {
			u.t.Fatalf("the test is wrong: ninja's clean build of turn %d exits with %d\n%s", i, clean.code, clean.output)
		}
		references[i].clean, references[i].again = clean, u.ninja(turn.project)
		if next := slices.IndexFunc(turns, turn.precedes); next >= 0 && turns[next].byNinja {
			checkOut(u.t, turn.project, turns[next].project, turns[next].style)
			references[next].incremental = u.ninja(turns[next].project)
		}
		if turn.byNinja && turn.before != nil && assetsTimeCameBack(turns[:i], turn) {
			references[i].skipsLink = !slices.Contains(linkByNinjaAlone(u, turns[:i+1]).edges(), "asset.link")
		}
	}
	return references
}

// linkByNinjaAlone has ninja build the asset's link in each turn of the last one's checkout.
func linkByNinjaAlone(u user, turns []turn) (last outcome) {
	for _, turn := range turns {
		if turn.project.root == turns[len(turns)-1].project.root {
			checkOut(u.t, turn.before, turn.project, turn.style)
			last = u.run(turn.project, interruption{}, "ninja", "asset.link")
		}
	}
	return last
}

func (u turn) precedes(next turn) bool { return next.before == u.project }

// play reports whether an edge that was listed as unverified has excused a difference.
func play(u user, turns []turn) (excused bool) {
	t := u.t
	u.needViews()
	references := references(u, turns)
	// settled says of a checkout that its last build was Quarry's, and succeeded.
	settled, unseen := map[string]bool{}, map[string]map[string]bool{}
	listed := map[string][]string{} // as unverified, by the last build of a checkout, if that left wrong files
	for i, turn := range turns {
		t.Logf("turn %d: %v", i, turn)
		p, want := turn.project, references[i]
		checkOut(t, turn.before, p, turn.style)
		if turn.before == nil && p.fixed("repository", 4) > 0 {
			harness.Check(t, exec.Command("git", "init", "--quiet", "--template=", filepath.Join(p.root, "src")).Run())
		}
		if turn.before == nil {
			unseen[p.root] = map[string]bool{}
		}
		// Quarry can have no record of what ninja or a killed build wrote, or of anything once its records are removed.
		noteUnseen := func(before, after tree) {
			for name, now := range after {
				unseen[p.root][name] = unseen[p.root][name] || now != before[name]
			}
		}
		if turn.byNinja {
			before := readTree(t, p)
			got := u.ninja(p)
			noteUnseen(before, got.files)
			if settled[p.root] {
				checkNinjasWork(t, turn.before, got, want.incremental, want.skipsLink)
			}
			settled[p.root] = false
			continue
		}
		inflict(t, turn, want.clean.files)
		before := readTree(t, p)
		if turn.damage == removeState {
			noteUnseen(nil, before)
		}
		if turn.interrupt.signal != 0 {
			ninjas := u.rehearse(p)
			first := u.interrupted(p, turn.interrupt)
			checkAgainstNinja(t, p, before, first, ninjas)
			noteUnseen(before, first.files)
			before = first.files
		}
		got := buildUntilRight(u, p, want.clean, listed[p.root]...)
		listed[p.root] = got.report.Unverified
		if settled[p.root] = want.clean.code == 0; !settled[p.root] {
			checkFailure(t, p, got, unseen[p.root])
			excused = excused || got.code == 0
			continue
		}
		if settled[p.root] = checkFiles(t, p, got, want.clean.files, before, unseen[p.root]); settled[p.root] {
			listed[p.root] = nil
			checkNothingIsLeftToDo(u, p, got, want.again, p.fixed(fmt.Sprint("who follows turn ", i), 3))
		}
		excused = excused || !settled[p.root]
	}
	return excused
}

var removal = regexp.MustCompile(`Remove (/.*?)(?:[,.] | to |\.?$)`)

// buildUntilRight lets Quarry refuse only where ninja would be wrong. Its advice must then get the build through.
// The exception is an edge that was listed, and whose source changes: it cannot be tried, and may be right by chance.
func buildUntilRight(u user, p *project, clean outcome, listed ...string) outcome {
	t := u.t
	var restless []string
	before, ninjas := readTree(t, p), u.rehearse(p, func() {
		u.ninja(p) // This heeds the headers that the first build has written undeclared.
		restless = u.ninja(p).edges()
	})
	got := u.quarry(p)
	checkAgainstNinja(t, p, before, got, ninjas)
	untried := slices.Contains(listed, got.report.Failure.Step) &&
		strings.Contains(got.report.Failure.Message, " has changed. It cannot be tried")
	if got.isRefusal(p) && !untried && ninjas.code == clean.code && len(differences(ninjas.files, clean.files)) == 0 {
		t.Fatalf("Quarry refuses, though ninja would have been right\n%s", got.output)
	}
	const mostRefusals = 8
	for range mostRefusals {
		if !got.isRefusal(p) {
			break
		}
		t.Logf("Quarry refuses: %s", got.report.Failure.Message)
		if match := removal.FindStringSubmatch(got.report.Failure.Message); match != nil {
			for name := range strings.SplitSeq(match[1], " and ") {
				harness.Check(t, os.RemoveAll(name))
			}
		}
		got = u.quarry(p, "--redo")
	}
	got.next = restless
	return got
}

func inflict(t *testing.T, turn turn, clean tree) {
	p := turn.project
	build := filepath.Join(p.root, p.build)
	outputs := slices.DeleteFunc(slices.Sorted(maps.Keys(clean)), func(name string) bool {
		info, err := os.Lstat(filepath.Join(build, name))
		return err != nil || !info.Mode().IsRegular() || name == "asset.link" || !p.declares(name)
	})
	switch {
	case turn.damage == removeState:
		harness.Check(t, os.RemoveAll(filepath.Join(build, ".quarry")))
	case turn.damage != "" && len(outputs) > 0:
		victim := filepath.Join(build, outputs[p.fixed("damaged output", len(outputs))])
		t.Logf("the damaged output is %s", victim)
		harness.Check(t, os.Remove(victim))
		if turn.damage == overwriteOutput {
			harness.Check(t, os.WriteFile(victim, []byte("damaged\n"), 0o644))
		}
	}
}

// assetsTimeCameBack reports whether a turn gives its asset a later time, which an earlier turn had reached already.
func assetsTimeCameBack(earlier []turn, now turn) bool {
	date := now.project.files["src/asset"].time
	return now.before.files["src/asset"].time.Before(date) && slices.ContainsFunc(earlier, func(u turn) bool {
		return u.project.root == now.project.root && !u.project.files["src/asset"].time.Before(date)
	})
}

func checkNinjasWork(t *testing.T, before *project, got, want outcome, skipsLink bool) {
	t.Helper()
	// An edge that comes back may find its output still fresh, which the reference has never built.
	// So may a link whose target's time comes back, since only ninja's log dates it.
	spared := func(edge string) bool {
		return (!before.declares(edge) || edge == "asset.link" && skipsLink) && !slices.Contains(got.edges(), edge)
	}
	if edges := slices.DeleteFunc(want.edges(), spared); got.code != want.code || !slices.Equal(got.edges(), edges) {
		t.Fatalf("after Quarry, ninja ran %q and exited with %d, but after itself %q and %d\n%s", got.edges(), got.code, edges, want.code, got.output)
	}
}

// checkFailure lets an edge of which Quarry can have no record be listed instead,
// since a try can fail for other reasons.
func checkFailure(t *testing.T, p *project, got outcome, unseen map[string]bool) {
	t.Helper()
	for _, name := range p.failing {
		listed := unseen[name] && strings.Contains(got.output, name+" is unverified: it cannot be checked: it fails")
		if !listed && (got.code != 1 || !strings.Contains(got.output, "FAILED: "+name)) {
			t.Fatalf("ninja fails at %s, but Quarry exits with %d\n%s", name, got.code, got.output)
		}
	}
}

// checkFiles lets a file of an earlier build stay only as it was. It reports whether all others are a clean build's.
// One may differ only if an edge that has an excuse writes it, or an edge that needs such a one.
func checkFiles(t *testing.T, p *project, got outcome, clean, before tree, unseen map[string]bool) bool {
	t.Helper()
	if got.code != 0 {
		t.Fatalf("ninja succeeds, but Quarry exits with %d\n%s", got.code, got.output)
	}
	for name, now := range got.files {
		if _, ok := clean[name]; !ok && now.String() != before[name].String() {
			t.Fatalf("%s is in no clean build, and was not there like that before\n%s", name, got.output)
		}
	}
	excused, demanded := p.withFollowers(got.excused(clean, unseen)), maps.Clone(clean)
	maps.DeleteFunc(demanded, func(name string, _ entry) bool { return p.isWrittenBy(name, excused) })
	if wrong := differences(got.files, demanded); len(wrong) > 0 {
		t.Fatalf("Quarry's files differ from a clean build's, and only %q are excused:\n%s\n%s",
			excused, strings.Join(wrong, "\n"), got.output)
	}
	return len(differences(got.files, clean)) == 0
}

var unverifiedLine = regexp.MustCompile(`(?m)^quarry: (\S+) is unverified: .*/(?:build|debug)/([^\s,]+)(.*)`)

// excused returns the edges that are listed for a file which explains a difference: one of which Quarry can have no
// record, or to which an edge that was due has added once more. An edge that cannot be tried for such a file has
// all its files unchecked.
func (o outcome) excused(clean tree, unseen map[string]bool) (edges []string) {
	differs := func(name string) bool { return o.files[name].String() != clean[name].String() }
	for _, match := range unverifiedLine.FindAllStringSubmatch(o.output, -1) {
		edge, file, why := match[1], match[2], match[3]
		explains := unseen[file] && (differs(file) || why == " again") ||
			(unseen[file] || differs(file)) && why == " as it was before an edge changed it" ||
			unseen[file] && differs(file) && clean[file].content == unstableContent &&
				why == " differs from run to run" ||
			differs(edge) && unseen[file] && strings.HasPrefix(why, ", which neither")
		for name := range o.files { // An edge is listed for only one file of a directory, or for that itself.
			dir := filepath.Dir(name)
			explains = explains || differs(name) && unseen[name] && unseen[dir] && strings.HasPrefix(file+"/", dir+"/")
		}
		if explains && slices.Contains(o.report.Unverified, edge) {
			edges = append(edges, edge)
		}
	}
	return edges
}

// checkNothingIsLeftToDo has Quarry, ninja or neither build again, after an edit to a file that no edge looks at.
func checkNothingIsLeftToDo(u user, p *project, built, ninjaAgain outcome, who int) {
	u.t.Helper()
	write(u.t, filepath.Join(p.root, "src/notes/readme"), file{mode: 0o644}, replaced)
	switch who {
	case 1:
		again := u.ninja(p) // A command that leaves its old output alone stays due, also after ninja.
		if again.code != 0 || !slices.Equal(again.edges(), ninjaAgain.edges()) && !slices.Equal(again.edges(), built.next) {
			u.t.Fatalf("with no edit after Quarry, ninja ran %q, but after itself %q\n%s", again.edges(), ninjaAgain.edges(), again.output)
		}
	case 2:
		again := u.quarry(p)
		for name, was := range built.files {
			// Where ninja itself never settles, a command on the disk runs again, and must write the same.
			excused := again.files[name].String() == was.String() && isOfAny(name, ninjaAgain.edges())
			if again.code != 0 || again.files[name] != was && filepath.Base(name) != "readme" && !excused {
				u.t.Fatalf("a build with nothing to do exits with %d, and writes %s again\n%s", again.code, name, again.output)
			}
		}
	}
}

func checkSecretStayedHome(t *testing.T, cluster *harness.Cluster) {
	cluster.Workspace(t).Quarry("cat", harness.Digest(secretText)).Expect(t, 1)
	cluster.Process().Terminate()
	digest := sha256.Sum256([]byte(secretText))
	traces := [][]byte{[]byte(secretName), []byte(secretText), digest[:], fmt.Appendf(nil, "%x", digest)}
	harness.Check(t, filepath.WalkDir(cluster.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		for _, trace := range traces {
			if bytes.Contains(data, trace) {
				t.Errorf("%s holds %q, of a file that git ignores", path, trace)
			}
		}
		return err
	}))
}
