package gobuild

// This file reads what go prints with the flag -n and GODEBUG=gocachehash=1.

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

type kind string

const (
	compiling kind = "compile"
	linking   kind = "link"
	vetting   kind = "vet"
)

// An action is what go does to compile, link or vet one package. The link of a test includes its run.
type action struct {
	kind     kind
	objdir   string // such as $WORK/b001/, which the three kinds share
	id       string // as a build ID spells it; vet has none
	*hashed         // nil for vet
	vet      vetConfig
	commands []command
	foreign  string // the first line that cannot be a command
}

// A vetConfig is what the planner needs of the file that go writes for vet.
type vetConfig struct {
	ImportPath, Dir                   string
	GoFiles, NonGoFiles, IgnoredFiles []string
	PackageFile                       map[string]string
	VetxOnly                          bool
}

// hashed is the text whose hash identifies an action.
type hashed struct {
	importPath   string
	isRecompiled bool       // with the files of its tests
	parts        []hashPart // whose gaps name a file in the directory of the package, or the ID of an action
	sum          hash.Hash
}

// write adds a line of that text.
func (h *hashed) write(line string) {
	h.sum.Write([]byte(line))
	h.isRecompiled = h.isRecompiled || line == "forcelibrary\n"
	last := &h.parts[len(h.parts)-1]
	word, rest, _ := strings.Cut(line, " ")
	gap := strings.LastIndexAny(line, " =") + 1
	id, _, _ := strings.Cut(strings.TrimSuffix(line[gap:], "\n"), "/")
	switch {
	case word == "file":
		last.File = line[len("file ") : gap-1]
	case word == "packagefile" || word == "import" && !strings.HasPrefix(rest, `"`):
		last.Archive = id
	case word == "packagemain":
		last.Main = id
	default:
		last.Text += line
		return
	}
	last.Text += line[:gap]
	h.parts = append(h.parts, hashPart{Text: "\n"})
}

type actionKey struct {
	kind   kind
	objdir string
}

type script struct {
	actions  []*action
	byObjdir map[actionKey]*action
	byID     map[string]*action

	tools  string // GOTOOLDIR
	home   string // where go ran
	dir    string // of the last cd
	open   *hashed
	hashes map[string]*hashed
}

var (
	objdirName   = lazy.Regexp(`\$WORK/b\d+/`)
	hereDocument = lazy.Regexp(`^cat >(\S+) << .EOF. # internal$`)
	echo         = lazy.Regexp(`^echo (?:-n|'(.*)') > (\S+) # internal$`)
	copying      = lazy.Regexp(`^cp (.*) (\$WORK/.*)$`)
	assignment   = lazy.Regexp(`^(\w+)='([^']*)' `)
)

// parseScript leaves out what go did not finish, if it has failed.
func parseScript(text, tools, home string, hasFailed bool) (*script, error) {
	s := &script{
		byObjdir: map[actionKey]*action{}, byID: map[string]*action{}, hashes: map[string]*hashed{},
		tools: tools, home: home, dir: home,
	}
	for text != "" {
		var line string
		var err error
		if strings.HasPrefix(text, "HASH /") { // of a file, whose name may hold a line end
			_, text, _ = strings.Cut(text, ": ")
		}
		line, text, _ = strings.Cut(text, "\n")
		if strings.HasPrefix(line, "HASH") {
			err = s.readHash(line)
		} else if dir, ok := strings.CutPrefix(line, "cd "); ok {
			s.dir = dir
		} else if match := hereDocument().FindStringSubmatch(line); match != nil {
			var body string
			body, text = cutHereDocument(text)
			s.add(match[1], command{Verb: writeVerb, Args: []string{match[1], body}})
		} else if objdirName().MatchString(line) {
			err = s.readCommand(line)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read what go would run: %w, in %q", err, line)
		}
	}
	if hasFailed {
		s.actions = slices.DeleteFunc(s.actions, func(a *action) bool { return a.id == "" && a.kind != vetting })
	}
	for _, a := range s.actions {
		if a.kind == vetting {
			if len(a.commands) != 2 || json.Unmarshal([]byte(a.commands[0].Args[1]), &a.vet) != nil {
				return nil, fmt.Errorf("cannot read how go would run vet: %v", a.commands)
			}
		} else if a.hashed = s.hashes[a.id]; a.hashed == nil {
			return nil, fmt.Errorf("go would run something that is no compile, link or vet: %s",
				cmp.Or(a.foreign, fmt.Sprint(a.commands)))
		}
		s.byID[a.id] = a
	}
	return s, nil
}

// cutHereDocument ends one at a line that is "EOF", or "}EOF" for JSON without a last line end.
func cutHereDocument(text string) (body, rest string) {
	size := 0
	for line := range strings.Lines(text) {
		if size += len(line); line == "EOF\n" || line == "}EOF\n" {
			return text[:size-len("EOF\n")], text[size:]
		}
	}
	return text, ""
}

// readHash reads HASH[build PATH], then lines that go on with a quoted text, and last one with the hash.
func (s *script) readHash(line string) error {
	heading, rest, _ := strings.Cut(line, "]")
	mode, importPath, _ := strings.Cut(heading, " ")
	switch rest = strings.TrimPrefix(rest, ": "); {
	case mode != "HASH[build" && mode != "HASH[link":
	case rest == "":
		s.open = &hashed{importPath: importPath, parts: []hashPart{{}}, sum: sha256.New()}
	case s.open == nil || s.open.importPath != importPath:
		return errors.New("two hashes are mixed")
	case strings.HasPrefix(rest, `"`):
		written, err := strconv.Unquote(rest)
		s.open.write(written)
		return err
	case hex.EncodeToString(s.open.sum.Sum(nil)) != rest:
		return errors.New("that is not the hash of the text before it")
	default:
		s.hashes[spell([sha256.Size]byte(s.open.sum.Sum(nil)))], s.open = s.open, nil
	}
	return nil
}

func (s *script) readCommand(line string) error {
	if match := echo().FindStringSubmatch(line); match != nil {
		if match[1] != "" {
			match[1] += "\n"
		}
		s.add(match[2], command{Verb: writeVerb, Args: []string{match[2], match[1]}})
		return nil
	} else if match := copying().FindStringSubmatch(line); match != nil {
		s.add(match[2], command{Verb: copyVerb, Args: match[1:]})
		return nil
	}
	run, rest := command{Verb: runVerb, Dir: s.dir}, strings.TrimSuffix(line, " # internal")
	for _, tool := range []string{"pack ", "buildid "} { // as older releases spell them
		rest = strings.Replace(rest, s.tools+"/"+tool, "go tool "+tool, 1)
	}
	for match := assignment().FindStringSubmatch(rest); match != nil; match = assignment().FindStringSubmatch(rest) {
		run.Env, rest = append(run.Env, match[1]+"="+match[2]), rest[len(match[0]):]
	}
	words, err := splitWords(rest, s.dir)
	if run.Args = words; s.dir == "." {
		run.Dir = s.home
	}
	switch tool := strings.TrimPrefix(words[0], s.tools+"/"); {
	case tool == "mkdir" || tool == "mv" || tool == "rm":
	case strings.HasPrefix(rest, "go tool pack r "):
		s.add(words[4], command{Verb: packVerb, Args: words[4:]})
	case strings.HasPrefix(rest, "go tool buildid -w "):
		s.add(words[4], command{Verb: stampVerb, Args: words[4:]})
	case tool == "compile" || tool == "link":
		s.action(kind(tool), line).addTool(run)
	case tool == "asm":
		s.action(compiling, line).addTool(run)
	case tool == "vet":
		s.action(vetting, line).addTool(run)
	case strings.HasPrefix(tool, "$WORK/"):
		run.Dir = ""
		s.add(tool, run)
	default:
		a := s.action(compiling, line)
		a.foreign = cmp.Or(a.foreign, line)
		return nil
	}
	return err
}

// splitWords also undoes how go shortens the directory of the last cd to a dot.
func splitWords(line, dir string) (words []string, err error) {
	for line != "" {
		word, _, _ := strings.Cut(line, " ")
		size := len(word)
		if strings.HasPrefix(word, `"`) {
			if word, err = strconv.QuotedPrefix(line); err != nil {
				return append(words, line), err
			}
			size = len(word)
			word, _ = strconv.Unquote(word) // a quoted prefix is valid
		} else if strings.HasPrefix(word, ".") {
			word = dir + word[1:]
		}
		words, line = append(words, word), strings.TrimPrefix(line[size:], " ")
	}
	return words, nil
}

// action returns the one that owns the first objdir in the text.
func (s *script) action(k kind, text string) *action {
	key := actionKey{k, objdirName().FindString(text)}
	if s.byObjdir[key] == nil {
		s.byObjdir[key] = &action{kind: k, objdir: key.objdir}
		s.actions = append(s.actions, s.byObjdir[key])
	}
	return s.byObjdir[key]
}

// add gives a command to the action that owns the file.
func (s *script) add(file string, c command) {
	k := compiling
	if name := path.Base(file); name == "vet.cfg" {
		k = vetting
	} else if name == "importcfg.link" || strings.HasSuffix(name, ".test") || path.Base(path.Dir(file)) == "exe" {
		k = linking
	}
	a := s.action(k, file)
	a.commands = append(a.commands, c)
}

// toolThreads bounds those of a compile or a vet. Its collector would otherwise run on every idle core of the builder.
const toolThreads = "4"

func isConcurrency(flag string) bool { return strings.HasPrefix(flag, "-c=") }

// addTool takes out of the arguments what depends on the outline, or on this machine.
func (a *action) addTool(c command) {
	for i, word := range c.Args {
		if id, ok := strings.CutPrefix(word, "-buildid="); ok && a.id == "" && a.kind == linking {
			a.id, _, _ = strings.Cut(id, "/")
			c.Args[i] = "-buildid=" + buildIDGap
		} else if i > 0 && c.Args[i-1] == "-buildid" && a.id == "" && a.kind == compiling {
			a.id, _, _ = strings.Cut(word, "/")
			c.Args[i] = buildIDGap
		}
	}
	if i := slices.IndexFunc(c.Args, isConcurrency); i >= 0 && path.Base(c.Args[0]) == "compile" {
		c.Args[i] = "-c=" + toolThreads
	}
	if a.kind != linking {
		c.Env = append(c.Env, "GOMAXPROCS="+toolThreads)
	}
	a.commands = append(a.commands, c)
}

// flag returns the word after a flag of its compiler or linker.
func (a *action) flag(name string) string {
	for _, c := range a.commands {
		if i := slices.Index(c.Args, name); i > 0 && path.Base(c.Args[0]) == string(a.kind) {
			return c.Args[i+1]
		}
	}
	return ""
}
