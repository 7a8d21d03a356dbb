// Package answers lays out what the steps of a project get in place of its .git.
//
// The client asks git (package git), and stores each answer in a file of its own. In a step, a stand-in for the
// program git reads them (package standin). So a workspace step depends only on the answers that it has asked for.
//
// Invariant: the names of these files are the same at every commit, and so are the sizes of those inside the project.
// A step that walks the project, or the whole tree, therefore does not run again for a new commit.
package answers

import "strings"

// Paths in the generator's working directory.
const (
	// Project has the sources.
	Project = "project"
	// Build is the build directory of "quarry init".
	Build = "build"
	// Root has a directory of answers for each checkout.
	Root = "git"
	// StandIn is the program git of the steps. It is there only if the project has a checkout.
	StandIn = Root + "/bin/git"
)

// The first arguments with which steps run the program quarry.
const (
	// WrapVerb runs a generator's command with the stand-in on its PATH.
	WrapVerb = "--with-git"
	// StandInVerb answers as git would.
	StandInVerb = "--as-git"
)

// Marker is a file in each .git that a step finds. It holds the name of that checkout's directory in Root.
const Marker = "quarry"

// Withheld are the files of a .git that every checkout has, and whose content no step gets. Each is a link to the
// file of its last name in TrapDir. A step may depend on one, and fails if it reads one. Git never reads the
// description, so a command that reads them all has only copied a directory, and does not fail.
var Withheld = []string{"config", "description", "index", "logs/HEAD", "packed-refs"}

// HookTrap is the file in TrapDir to which each of the checkout's hooks is a link.
const HookTrap = "hooks"

// TrapDir exists only while a command of the project runs.
const TrapDir = "/tmp/.quarry-git"

// Unasked is the target of a link named .git, which stands in a checkout whose recipe has not asked for answers.
const Unasked = "/.quarry-no-git"

// A File holds one answer. It has no line end of its own, and is empty for "none" or "no".
type File string

// Yes is the content of a File that is true.
const Yes = "yes"

// The files of one checkout.
const (
	Prefix      File = "prefix"       // the project's path in the checkout, with a slash at its end
	Commit      File = "commit"       // of HEAD
	Branch      File = "branch"       // as refs/heads/main
	Abbrev      File = "abbrev"       // how many digits git gives of Commit
	LeastAbbrev File = "least-abbrev" // how many it needs to be unique

	// HasOthers says that the recipe has sources from a checkout outside the project, which it may have put inside.
	HasOthers File = "has-others"

	// HasTwin says that the branch's short name is another reference's too.
	HasTwin File = "has-twin"

	// Dates has HEAD's two, as the user's git log prints them, with a zero between. Without log.date it is empty.
	Dates File = "dates"
	// PrivateNames has those of the files at the top of the real .git and among its hooks, with zeros between.
	PrivateNames File = "private-names"
	// Hooks has those that git would run, likewise.
	Hooks File = "hooks"

	Commits File = "commits" // the newest of HEAD's history, as git cat-file --batch prints them
	IsCut   File = "is-cut"  // whether the history has more commits than those
	Shallow File = "shallow" // git's file of that name
	// Replacements has a line for each of the Commits that git replace has replaced: its name, and its replacement's.
	Replacements File = "replacements"

	Tags       File = "tags"         // those that lead to one of the Commits, as in git's packed-refs
	TagObjects File = "tag-objects"  // of those, like Commits
	HasAllTags File = "has-all-tags" // whether the checkout has no other tag

	LooseTags       File = "loose-tags"         // the lines of the Tags that have files of their own in .git
	HasAllLooseTags File = "has-all-loose-tags" // whether no other tag has one

	// Outline is the shape of a history that IsCut, which is all that git needs to describe and count. It has a line
	// for each commit, parents first: its time, and for each parent how many lines before it that is. Each tag on a
	// commit follows it as "tag NAME", with the time after that if it is annotated.
	Outline File = "outline"

	IsDirty          File = "is-dirty"          // from git describe --dirty
	Stale            File = "stale"             // from git update-index --refresh
	Unmerged         File = "unmerged"          // from git update-index -q --refresh
	AssumesUnchanged File = "assumes-unchanged" // whether git is told so of some file
	HasDisplaced     File = "has-displaced"     // whether a directory has taken a tracked file's place
	SubmodulesDirty  File = "submodules-dirty"  // whether one has changed in any way, whatever the settings pass over
	Submodules       File = "submodules"        // from git submodule status --recursive, or Unknown
	Tracked          File = "tracked"           // from git ls-files -z, in the project

	// ChangedSubmodules has the paths of those that make SubmodulesDirty true, with zeros between.
	ChangedSubmodules File = "changed-submodules"
	// SubmodulesHiddenBy has the values of --ignore-submodules that pass over all of their changes, with spaces between.
	SubmodulesHiddenBy File = "submodules-hidden-by"
)

// Unknown stands for an answer that git did not give, or for a submodule's description that steps do not get.
const Unknown = "?"

// SubmoduleIn takes a line of Submodules: a sign, a commit, the path, and perhaps a description in brackets.
func SubmoduleIn(line string) (name, description string) {
	_, name, _ = strings.Cut(strings.TrimPrefix(line, " "), " ")
	if start := strings.LastIndex(name, " ("); start >= 0 && line[0] != '-' {
		return name[:start], strings.TrimSuffix(name[start+len(" ("):], ")")
	}
	return name, ""
}

// Sections are those of git's settings that the stand-in's commands read. The last three are not git's own: they have
// settings that few commands read, so that other steps do not depend on them.
var Sections = strings.Fields("apply color column core diff format i18n log mailmap pretty status tag versionsort " +
	"quoting line-ends patch")

// SectionOf returns the one that has a setting. Those of "patch" are apart: they change only git diff --no-index.
func SectionOf(name string) string {
	switch name {
	case "core.quotepath":
		return "quoting"
	case "core.autocrlf", "core.eol", StripsReturns:
		return "line-ends"
	}
	section, _, _ := strings.Cut(name, ".")
	return section
}

// Settings has a line for the name, in lower case, of each in a section that is not known to be harmless.
func Settings(section string) File { return File("settings-" + section) }

// Some names among the Settings stand for more, or for what acts like a setting.
const (
	IgnoresSubmodules = "diff.ignoresubmodules" // also if one submodule has its own rule
	StripsReturns     = "core.autocrlf, on input"
	Grafts            = "core.grafts, the file .git/info/grafts"
	Notes             = "log.notes, the references in refs/notes"
	OuterMailmap      = "mailmap.file, or a .mailmap that is not among the project's files"
)

// A Status is one form of git status, at the top of the checkout. The short one says more of a submodule.
type Status struct{ IsShort, HidesUntracked bool }

// Statuses are all forms. The first is git status --porcelain.
var Statuses = []Status{{false, false}, {false, true}, {true, false}, {true, true}}

// Command returns git's arguments.
func (s Status) Command() []string {
	words := []string{"-c", "color.status=false", "status", "--no-branch", "--porcelain"}
	if s.IsShort {
		words[len(words)-1] = "--short"
	}
	if s.HidesUntracked {
		words = append(words, "-uno")
	}
	return words
}

// File has what the Command prints.
func (s Status) File() File { return File("status" + strings.Join(s.Command()[4:], "")) }

// A Diff is one of git's comparisons, by its arguments. Each is made with a refreshed index.
type Diff string

// Comparisons that are named elsewhere.
const (
	Staged     Diff = "diff --cached"
	FilesIndex Diff = "diff-files"
	FilesHead  Diff = "diff-index HEAD"
)

// Diffs are all comparisons.
var Diffs = []Diff{"diff", "diff HEAD", Staged, FilesIndex, FilesHead, "diff-index HEAD --cached"}

// Differs says whether the comparison finds anything.
func (d Diff) Differs() File { return d.file("differs") }

// Names has what it prints with --name-status.
func (d Diff) Names() File { return d.file("names") }

// Summary has what it prints with --shortstat.
func (d Diff) Summary() File { return d.file("summary") }

func (d Diff) file(part string) File {
	return File(strings.ReplaceAll(string(d), " ", "-") + "-" + part)
}
