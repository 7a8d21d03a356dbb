package execute

import (
	"cmp"
	"maps"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A rival is a second step, which may take the result of a first.
type rival struct {
	script   string // run as a file of the tree, or else
	line     string // run from the command, with SITE for the way to that mount
	tree     files
	added    files  // to the second's tree
	from, to string // the paths of the mounts "p" and "site", for each, with _ for a space
	ownRoot  bool
	wantAHit bool
}

func (c rival) command(paths string) step.Command {
	p, site, _ := strings.Cut(cmp.Or(paths, "/home/one/p /home/one/site"), " ")
	p = strings.ReplaceAll(p, "_", " ")
	w := &step.Workspace{Mounts: []step.Place{{Name: "p", Path: p}, {Name: "site", Path: site}}, Dir: p, Portable: true}
	command := step.Command{Run: []string{"sh", "script"}, Workspace: w}
	if c.line != "" {
		command.Run = []string{"sh", "-c", strings.ReplaceAll(c.line, "SITE", w.Spellings().Texts()[0])}
	}
	if c.ownRoot {
		command.Run[0], w.Root = "/tools/sh", "r"
	}
	return command
}

// isHit decides as an evaluator does.
func (c rival) isHit(t *testing.T, r *rig) bool {
	tree := files{"p/script": c.script, "site/options": "tuned"}
	if maps.Copy(tree, c.tree); c.ownRoot {
		withShell(t, tree)
	}
	first, record := r.observed(c.command(c.from), tree)
	maps.Copy(tree, c.added)
	second := c.command(cmp.Or(c.to, c.from))
	exact, portable := step.Families(r.taskOf(second, nil).Command, r.image())
	root := r.stored(r.mounts(tree)...)
	fingerprint, err := observe.Fingerprint(
		record,
		root.Ref,
		func(ref content.Ref) *content.Directory { return r.directories[ref] },
	)
	if err != nil {
		t.Fatal(err)
	}
	seen := first.Observed
	return (seen.Family == exact || seen.Family == portable) && record.Fits(second.Workspace) &&
		fingerprint == seen.Fingerprint
}

func judgeRivals(t *testing.T, rivals map[string]rival) {
	r := newRig(t, 1<<30)
	for name, c := range rivals {
		if hit := c.isHit(t, r); hit != c.wantAHit {
			t.Errorf("%s: a hit is %t", name, hit)
		}
	}
}

func TestWorkspaceResultServesNoTreeThatLooksDifferent(t *testing.T) {
	judgeRivals(t, map[string]rival{
		"a link that failed": {
			script: "ln absent config.h; cat config.h >out; true",
			added:  files{"p/config.h": "own"},
		},
		"a file that it made and lost": {script: "t=$(mktemp -p .); rm $t", added: files{"p/tmp.0123456789": ""}},
		"a name unlike its temporary's": {
			script:   "t=$(mktemp -p .); rm $t",
			added:    files{"p/tmp.012345678.": ""},
			wantAHit: true,
		},
		"a name that ends in (deleted)": {
			script: "ls notes* >out",
			tree:   files{"p/notes (deleted)/a": ""},
			added:  files{"p/notes (deleted)/b": ""},
		},
		"a file beside that": {
			script:   "cd 'notes (deleted)'; cat a >out",
			tree:     files{"p/notes (deleted)/a": ""},
			added:    files{"p/b": ""},
			wantAHit: true,
		},
		"a way through /dev/shm": {
			script: "/ln -s /opt /tmp/l; read x </dev/shm/l/text", ownRoot: true,
			tree: withProgram(t, files{"r/opt/text": "old\n"}, "/bin/ln", "r/ln"), added: files{"r/opt/text": "new\n"},
		},
	})
}

func TestPortableResultServesOnlyWherePathsCannotMatter(t *testing.T) {
	const moved = "/srv/two/p /srv/two/site"
	filler := strings.Repeat("# filler\n", 1<<17)
	judgeRivals(t, map[string]rival{
		"a plain step":                 {script: "cat script >out", to: moved, wantAHit: true},
		"one with its own root":        {script: "echo >out", ownRoot: true, to: moved, wantAHit: true},
		"its path in a large source":   {script: filler + "test -e /home/one/p/script", to: moved},
		"the other's path in a source": {script: "case $PWD in /srv/two/p) echo >out; esac", to: moved},
		"and after a guard":            {script: `test "x$PWD" != "x/srv/two/p" || echo >out`, to: moved},
		"and in a large one":           {script: filler + "case $PWD in /srv/two/p) echo >out; esac", to: moved},
		"and in a binary file":         {script: "cat tool", tree: files{"p/tool": "\x00/srv/two/p\x00"}, to: moved},
		"a parent of the other's path": {script: "case $PWD in /srv/*) echo >out; esac", to: moved},
		"a parent of its own":          {line: "test -d /home/one", to: moved},
		"its path below a directory":   {script: "cat settings$PWD; true", to: moved},
		"a link that it makes again": {
			script: "ln -sfn $PWD/v2 current",
			tree:   files{"p/current": "->/home/one/p/v2"},
			to:     moved,
		},
		"a link out of the mount": {script: "cat sh >/dev/null", tree: files{"p/sh": "->/bin/sh"}, to: moved},
		"its path with an escape": {
			script: `pwd | sed 's/ /%20/' >out`,
			from:   "/home/o_e/p /home/site",
			to:     "/srv/p /srv/site",
		},
		"the way back to another mount": {
			script: "realpath --relative-to=$(cat where)site . >out",
			tree:   files{"p/where": "../"},
			to:     "/srv/two/q /srv/two/site",
		},
		"a mount over the system": {script: "test -e /usr/local/include/x.h; true", to: "/home/one/p /usr/local"},
		"a mount on the default PATH": {
			script: "uname >out",
			from:   "/home/one/p /usr/local",
			to:     "/home/one/p /opt/tools",
		},
		"a mount over its own root": {
			script:  "d=opt; test -e /$d/app/x; true",
			ownRoot: true,
			to:      "/opt/app /home/one/site",
		},
		"a mount over its scratch": {script: "d=work; mkdir $TMPDIR/$d", to: "/tmp/work/p /tmp/work/site"},
		"dots, to the same layout": {line: "cat SITE/options >out", to: moved, wantAHit: true},
		"a mount found from $PWD":  {script: `cat "${PWD%/*}"/s"ite"/options >out`, to: "/home/one/p /srv/site"},
		"and one not found": {
			script: `cat "${PWD%/*}"/s"ite"/options >out; true`,
			from:   "/home/one/p /opt/elsewhere",
			to:     moved,
		},
		"a neighbour that it names": {script: "cat /home/one/sdk/a.h; true", to: moved, wantAHit: true},
		"dots of a script's": {
			script: "top=..; cat $top/site/options >out; true",
			to:     "/home/one/p /srv/site",
		},
	})
}

func TestPortableResultDoesNotServeWithMostOfItsPath(t *testing.T) {
	const moved = "/srv/two/p /srv/two/site"
	judgeRivals(t, map[string]rival{
		"its parent":              {script: `dirname "$PWD" >out`, to: moved},
		"a higher one":            {script: `echo "top=${PWD%/*/*}/" >out`, to: moved},
		"without the first slash": {script: `echo "${PWD#/}/script" >out`, to: moved},
		"a neighbour":             {script: "echo /home/one/sdk/a.h lib/home >out", to: moved, wantAHit: true},
		"/tmp":                    {script: "echo /tmp >out", from: "/tmp/p /tmp/site", to: moved, wantAHit: true},
		"a mount's only name": {
			script:   "echo quince zebra >out",
			from:     "/quince /zebra",
			to:       "/srv/quince /opt/zebra",
			wantAHit: true,
		},
	})
}

func TestPortableResultDoesNotServeWithAPieceOfItsPath(t *testing.T) {
	const from, moved, renamed = "/home/one/quince /home/one/site", "/srv/two/quince /srv/two/other", "/srv/two/q /srv/two/site"
	judgeRivals(t, map[string]rival{
		"its last name":             {script: `basename "$PWD" >out`, to: renamed},
		"one that a source has too": {script: `basename "$PWD" >out # quince`, from: from, to: renamed},
		"within a word":             {script: `echo "lib${PWD##*/}.a" >out`, from: from, to: renamed},
		"in a binary file":          {script: `printf '\0%s\0' "${PWD##*/}" >out`, from: from, to: renamed},
		"in a file's name":          {script: `: >"${PWD##*/}.tar"`, from: from, to: renamed},
		"the same last name":        {script: `basename "$PWD" >out`, from: from, to: moved, wantAHit: true},
		"a word of a source's":      {script: `echo libquince.a >out`, from: from, to: renamed, wantAHit: true},
		"a short name by chance": {
			script:   `echo p.o: p/a.c >out; printf '\0p\0' >object`,
			to:       renamed,
			wantAHit: true,
		},
		"a path from its parent":   {script: `echo "${PWD%/*}/lib" >out`, from: from, to: moved},
		"one from a higher parent": {script: `echo "-I${PWD%/*/*}/lib" >out`, from: from, to: moved},
		"one below another path":   {script: `mkdir -p "stage${PWD%/*}/lib"`, from: from, to: moved},
		"a name with no plain part": {
			script: `basename "$PWD" >out`,
			from:   "/home/one/Übung /home/one/site",
			to:     renamed,
		},
		"a name with a sign": {
			script: `printf '\0%s\0' "${PWD##*/}" >out`,
			from:   "/home/one/my@project /home/one/site",
			to:     renamed,
		},
		"one across two reads": {
			script: `printf '%65532s%s' '' "${PWD##*/}" >out`,
			from:   "/home/one/проект /home/one/site",
			to:     renamed,
		},
		"a file's whole name": {script: `: >"${PWD##*/}" # quince`, from: from, to: renamed},
		"an input directory's name": {
			script:   `: >quince/o`,
			tree:     files{"p/quince/a.c": ""},
			from:     from,
			to:       renamed,
			wantAHit: true,
		},
		"at the end of a sentence": {script: `echo "Built in ${PWD##*/}." >out # quince`, from: from, to: renamed},
		"a parent in a URL":        {script: `echo "file://${PWD%/*/*}/lib" >out`, from: from, to: moved},
		"a doubled slash":          {script: `echo "${PWD%/*}//lib" >out`, from: from, to: moved},
		"a neighbour in an archive": {
			script:   `cat lib.a >out`,
			tree:     files{"p/lib.a": "!<arch>\n/home/one/lib"},
			from:     from,
			to:       moved,
			wantAHit: true,
		},
		"a parent's name by chance": {
			script:   `echo pages/home/index.js >out; mkdir -p home/x`,
			from:     from,
			to:       moved,
			wantAHit: true,
		},
	})
}

func TestPortableResultDoesNotServeWithWhatItMadeOfItsPath(t *testing.T) {
	const moved = "/srv/other/q /srv/other/site"
	judgeRivals(t, map[string]rival{
		"its checksum":                       {script: `pwd | cksum >out`, to: moved},
		"a top directory below another path": {script: `mkdir -p "stage${PWD%/*/*}/lib"`, to: moved},
		"a name from its midst":              {script: `pwd | cut -d/ -f3 >out`, to: moved},
	})
}
