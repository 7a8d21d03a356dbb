package ninja_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

var commands = map[string]func(*testscript.TestScript, bool, []string){
	"need":       command((*session).need),
	"known-bug":  command((*session).knownBug),
	"project":    command((*session).project),
	"checkout":   command((*session).newCheckout),
	"write":      command((*session).write),
	"replace":    command((*session).replace),
	"varying":    command((*session).allowVarying),
	"build":      command((*session).build),
	"fails":      command((*session).fails),
	"ninja":      command((*session).realNinja),
	"quarry":     command((*session).quarry),
	"ran":        command((*session).ran),
	"here":       command((*session).ranHere),
	"await-gate": command((*session).awaitGate),
	"killed":     command((*session).killed),
	"refuses":    command((*session).refuses),
	"unverified": command((*session).unverified),
	"replaced":   command((*session).replaced),
	"kept":       command((*session).findKept),
	"at-gate":    command((*session).atGate),
	"tool":       command((*session).tool),
	"serve":      command((*session).serve),
	"prints":     command((*session).prints),
}

// A session is the state of one script.
type session struct {
	checkout
	test        testscript.T
	gate        *harness.Gate
	lastBuild   report
	explanation string
}

type sessionKey struct{}

// setUp moves the script's files into the first checkout, $WORK/first.
// $ROOT is always the current checkout. A command waits in $TRY_GATE only in a view, and in $GATE only outside one.
func setUp(script *testscript.Env, gate *harness.Gate) error {
	root := filepath.Join(script.WorkDir, "first")
	entries, err := os.ReadDir(script.WorkDir)
	if err != nil {
		return err
	}
	if err := os.Mkdir(root, 0o755); err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != ".tmp" {
			if err := os.Rename(filepath.Join(script.WorkDir, name), filepath.Join(root, name)); err != nil {
				return err
			}
		}
	}
	script.Cd = root
	script.Setenv("ROOT", root)
	const isTry = "grep -qs ^quarry-view /proc/1/cmdline"
	script.Setenv("GATE", "{ "+isTry+" || "+gate.Command()+"; }")
	script.Setenv("TRY_GATE", "{ ! "+isTry+" || "+gate.Command()+"; }")
	script.Setenv("HOME", filepath.Join(script.WorkDir, "home"))
	script.Values[sessionKey{}] = &session{checkout: checkout{root: root}, test: script.T(), gate: gate}
	return nil
}

func command(do func(*session, []string)) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, negated bool, args []string) {
		if negated {
			ts.Fatalf("this command cannot be negated")
		}
		s := ts.Value(sessionKey{}).(*session)
		s.ts = ts
		do(s, args)
	}
}

// "need NAME" ends the script, as testkit.Lacks does, unless that program or absolute path is there.
func (s *session) need(args []string) {
	if _, err := os.Stat(args[0]); err != nil || !filepath.IsAbs(args[0]) {
		need(s.test.(testing.TB), args[0])
	}
}

// "known-bug NAME SYMPTOM", as the first command, marks the script as testkit.KnownBug does.
func (s *session) knownBug(args []string) { testkit.KnownBug(s.test.(testing.TB), args[0], args[1]) }

// "project NAME [OPTION...]" adds the files of testdata/projects/NAME that the script lacks,
// and configures. Later commands then work on the directory "build".
func (s *session) project(args []string) {
	s.mustRun("sh", "-c", `tar -cC "$PROJECTS/$0" . | tar -xm --skip-old-files --no-same-owner`, args[0])
	s.configure = append([]string{"sh", "configure"}, args[1:]...)
	s.runConfigure()
}

// "checkout DIR" copies the sources to $WORK/DIR, configures them, and goes on there.
func (s *session) newCheckout(args []string) {
	root := filepath.Join(s.ts.Getenv("WORK"), args[0])
	s.ts.Check(os.MkdirAll(root, 0o755))
	s.mustRun("cp", "-a", ".", root)
	s.root = root
	s.removeMade()
	s.ts.Check(s.ts.Chdir(root))
	s.ts.Setenv("ROOT", root)
	s.runConfigure()
}

// "write FILE LINE..." saves a file. If a build made it, it now counts as a source.
func (s *session) write(args []string) {
	path := s.path(args[0])
	s.made = slices.DeleteFunc(s.made, func(made string) bool { return made == args[0] })
	s.ts.Check(os.MkdirAll(filepath.Dir(path), 0o755))
	s.ts.Check(os.WriteFile(path, []byte(strings.Join(args[1:], "\n")+"\n"), 0o644))
}

// "replace FILE OLD NEW" edits a file in place.
func (s *session) replace(args []string) {
	text := s.ts.ReadFile(args[0])
	if !strings.Contains(text, args[1]) {
		s.ts.Fatalf("%s does not hold %q", args[0], args[1])
	}
	s.ts.Check(os.WriteFile(s.path(args[0]), []byte(strings.ReplaceAll(text, args[1], args[2])), 0o644))
}

// "varying PATTERN..." names files that must exist, but whose bytes differ from run to run.
func (s *session) allowVarying(args []string) { s.varying = append(s.varying, args...) }

// "build [ARG...]" runs quarry ninja, which must leave what a clean build by ninja does.
func (s *session) build(args []string) {
	clean := s.buildClean(args)
	if clean.code != 0 {
		s.ts.Fatalf("the case is wrong: a clean build by ninja fails")
	}
	before, after := s.runSubject(args, 0)
	s.compare(clean, before, after)
}

// "fails EDGE [ARG...]" runs quarry ninja, which must fail at that edge, as a clean build does.
func (s *session) fails(args []string) {
	edge, args := args[0], args[1:]
	if clean := s.buildClean(args); !strings.Contains(clean.output, "FAILED: ") || !strings.Contains(clean.output, edge) {
		s.ts.Fatalf("the case is wrong: a clean build by ninja does not fail at %s", edge)
	}
	s.runSubject(args, 1)
	if *standIn == "" && s.lastBuild.Failure.Step != edge {
		s.ts.Fatalf("the failure names %q, not %q", s.lastBuild.Failure.Step, edge)
	}
}

// subject returns the command under test.
func (s *session) subject(args []string) []string {
	switch *standIn {
	case "":
		return s.inBuildDir(args, s.ts.Getenv("QUARRY"), "ninja", "--json", "--explain")
	case "clean":
		s.removeMade()
		s.runConfigure()
	}
	return append([]string{"sh", "-c", `"$@" >&2`, "sh"}, s.ninja(args)...)
}

func (s *session) noteBuild(state string) {
	if *standIn != "" {
		return
	}
	s.lastBuild, s.explanation = report{}, s.ts.ReadFile("stderr")
	s.ts.Check(json.Unmarshal([]byte(s.ts.ReadFile("stdout")), &s.lastBuild))
	if s.lastBuild.State != state {
		s.ts.Fatalf("the build's state is %q, not %q", s.lastBuild.State, state)
	}
}

// "ninja [ARG...]" runs real ninja on what is there, which must give what a clean build does.
func (s *session) realNinja(args []string) {
	clean := s.buildClean(args)
	code, before, after := s.runTool(s.ninja(args)...)
	if code != 0 {
		s.ts.Fatalf("ninja exited with %d", code)
	}
	s.compare(clean, before, after)
}

// "quarry CODE ARG..." runs quarry, and checks only its exit code.
func (s *session) quarry(args []string) {
	s.needQuarry()
	code, _, _ := s.runTool(append([]string{s.ts.Getenv("QUARRY")}, args[1:]...)...)
	if strconv.Itoa(code) != args[0] {
		s.ts.Fatalf("quarry exited with %d, not %s", code, args[0])
	}
}

// "tool COMMAND..." is exec for a command that builds.
func (s *session) tool(argv []string) {
	if code, _, _ := s.runTool(argv...); code != 0 {
		s.ts.Fatalf("%q exited with %d", argv, code)
	}
}

// "ran [EDGE...]" names all the edges that the last build ran, on the cluster, here or in a view, by their
// first outputs. An edge may be a pattern. With a "?" in front, it need not have run.
func (s *session) ran(args []string) {
	s.expectEdges(args, "ran on the cluster|runs on this machine|is tried")
}

// "here [EDGE...]" is the same for those that ran on this machine.
func (s *session) ranHere(args []string) { s.expectEdges(args, "runs on this machine") }

// "replaced [EDGE...]" is the same for those whose files made way for the files of a try.
func (s *session) replaced(args []string) { s.expectEdges(args, "is replaced") }

func (s *session) expectEdges(args []string, how string) {
	if *standIn != "" {
		return
	}
	var ran, allowed []string
	for _, match := range regexp.MustCompile(`(?m)^quarry: (.*?) (?:`+how+`)`).FindAllStringSubmatch(s.explanation, -1) {
		if !strings.Contains(s.explanation, match[0]+", to learn") { // as the generator is
			ran = append(ran, match[1])
		}
	}
	for _, arg := range args {
		edge, optional := strings.CutPrefix(arg, "?")
		allowed = append(allowed, edge)
		if !optional && !slices.ContainsFunc(ran, func(name string) bool { return matches([]string{edge}, name) }) {
			s.ts.Fatalf("%s did not run: %q did", edge, ran)
		}
	}
	if needless := slices.DeleteFunc(ran, func(name string) bool { return matches(allowed, name) }); len(needless) > 0 {
		s.ts.Fatalf("these ran needlessly: %q", needless)
	}
}

// "at-gate COMMAND..." runs a command while a step waits in $GATE, and then lets the step go on.
func (s *session) atGate(argv []string) {
	s.gate.AwaitArrival()
	defer s.gate.Open()
	s.mustRun(argv...)
}

// "await-gate COMMAND..." runs a command while an edge waits in $GATE, which must end that edge.
func (s *session) awaitGate(argv []string) {
	s.gate.AwaitArrival()
	s.mustRun(argv...)
	s.gate.AwaitEmpty()
}

// "killed SIGNAL [ARG...]" runs quarry ninja, and sends it that signal once a command waits in $GATE or $TRY_GATE.
// A try must end with the build. A command on the disk may outlive a kill, as under ninja, and is then killed too.
func (s *session) killed(args []string) {
	s.needQuarry()
	argv := s.inBuildDir(args[1:], "--default-signal=HUP,INT", s.ts.Getenv("QUARRY"), "ninja")
	// A shell gives the build the script's environment.
	before := s.read()
	s.mustRun(append([]string{"sh", "-c", `env "$@" >"$WORK/killed.log" 2>&1 & echo $!`, "sh"}, argv...)...)
	pid, err := strconv.Atoi(strings.TrimSpace(s.ts.ReadFile("stdout")))
	s.ts.Check(err)
	waiting := s.gate.AwaitArrival()
	ours, _ := os.Readlink("/proc/self/ns/pid")
	theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", waiting))
	group, err := syscall.Getpgid(waiting)
	s.ts.Check(errors.Join(err, syscall.Kill(pid, unix.SignalNum("SIG"+args[0]))))
	harness.AwaitDeath(s.test.(testing.TB), pid)
	if ours == theirs && args[0] == "KILL" && group != syscall.Getpgrp() {
		_ = syscall.Kill(-group, syscall.SIGKILL) // It may have ended.
	}
	s.gate.AwaitEmpty()
	harness.Await(s.test.(testing.TB), "its views to be swept up", func() bool { return !isBeingSwept(pid) })
	s.noteMade(before, s.read())
}

// isBeingSwept reports whether a process still removes the views that a build has left in its build directory.
func isBeingSwept(build int) bool {
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	return slices.ContainsFunc(lines, func(name string) bool {
		line, _ := os.ReadFile(name) // It may have ended.
		return strings.Contains(string(line), fmt.Sprintf("/.quarry/staging/%d/", build))
	})
}

// "serve" offers the checkout's files at the URL $SERVER.
func (s *session) serve([]string) {
	server := httptest.NewServer(http.FileServer(http.Dir(s.root)))
	s.ts.Defer(server.Close)
	s.ts.Setenv("SERVER", server.URL)
}

// "prints TEXT [COMMAND...]" runs a command, by default build/app, which must print that line.
func (s *session) prints(args []string) {
	want, argv := args[0], args[1:]
	if len(argv) == 0 {
		argv = []string{"build/app"}
	}
	s.mustRun(argv...)
	if got := strings.TrimSuffix(s.ts.ReadFile("stdout"), "\n"); got != want {
		s.ts.Fatalf("%q printed %q, not %q", argv, got, want)
	}
}
