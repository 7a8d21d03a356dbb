package gobuild

// This file carries out a task, in its step.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/cache"
	"golang.org/x/mod/sumdb/dirhash"
)

const (
	workDir    = "/tmp/go-build/" // stands for the objdir of the action
	goCacheDir = "/tmp/go-cache"
	buildIDGap = "\x00" // which no argument can hold

	// What a task leaves in outDir. Steps have the first three, of other packages, in directories of the same names.
	outDir     = top + "out/"
	archiveOut = "archive"
	actionOut  = "action" // the hash under which go would cache the archive
	factsOut   = "facts"  // what vet has learned, for the packages that import this one
	programOut = "program"
	passedOut  = "passed" // an empty directory
)

// A task is what one step does.
type task struct {
	Env      []string
	Hash     []hashPart `json:",omitempty"` // the text that go hashes to identify the action
	Dirs     []string   `json:",omitempty"` // to make first
	Commands []command
	Suite    string `json:",omitempty"` // the package whose tests get a report
	Nonce    string `json:",omitempty"` // only changes the identity of the step
}

// A hashPart is some text, and then a gap, which at most one of the other fields fills.
type hashPart struct {
	Text    string
	File    string `json:",omitempty"` // with the hash of this file
	Archive string `json:",omitempty"` // with the hash of its content
	Main    string `json:",omitempty"` // with the whole build ID of this archive
}

type verb string

// The verbs of commands, with their arguments.
const (
	writeVerb    verb = "write"     // file, text
	copyVerb     verb = "copy"      // from, to
	packVerb     verb = "pack"      // archive, file...
	stampVerb    verb = "stamp"     // file: completes its build ID
	runVerb      verb = "run"       // program, argument...
	tryVerb      verb = "try"       // likewise, but it may fail
	testVerb     verb = "test"      // likewise, but it may not fail, nor leave a process on its output
	seedVerb     verb = "seed"      // puts the archives of this step in the cache of go
	exportVerb   verb = "export"    // go, argument...: takes the archive whose path it prints
	cgoFilesVerb verb = "cgo files" // go, argument...: has vet read the files that it lists
	offerVerb    verb = "offer"     // name of the package: hands on the archive
	checkVerb    verb = "check"     // directory, module with its version, hash in go.sum
	failVerb     verb = "fail"      // message
)

type command struct {
	Verb verb
	Dir  string   `json:",omitempty"`
	Env  []string `json:",omitempty"`
	Args []string `json:",omitempty"`
}

type performance struct {
	task
	action  [sha256.Size]byte
	buildID string // as the tool is to write it
	log     *os.File
}

// Perform carries out the task of this step.
func Perform() error {
	p := performance{log: os.Stdout}
	err := readJSON(taskInput, &p.task)
	for name := range frugal { // which no tool or test is to inherit
		err = cmp.Or(err, os.Unsetenv(name))
	}
	for _, dir := range append(p.Dirs, workDir+"exe", outDir) {
		err = cmp.Or(err, os.MkdirAll(dir, 0o777))
	}
	if err := cmp.Or(err, p.identify()); err != nil {
		return err
	} else if p.Suite == "" {
		return p.doAll()
	}
	if p.log, err = os.Create(workDir + "log"); err != nil {
		return err
	}
	defer p.log.Close()
	failure := p.doAll()
	printed, unread := os.ReadFile(p.log.Name())
	suite, log := readTests(p.Suite, string(printed), failure)
	fmt.Print(log)
	report, _ := xml.MarshalIndent(suite, "", "  ") // it has only strings and numbers
	return cmp.Or(failure, unread, writeFile(reportFile, append([]byte(xml.Header), report...)))
}

func (p *performance) doAll() error {
	for _, c := range p.Commands {
		if err := p.do(c); err != nil {
			return err
		}
	}
	return os.Mkdir(outDir+passedOut, 0o777)
}

func (p *performance) identify() error {
	hash, middle := sha256.New(), "/"
	for _, part := range p.Hash {
		var gap string
		var err error
		switch {
		case part.File != "":
			var data []byte
			data, err = os.ReadFile(part.File)
			gap = spell(sha256.Sum256(data))
		case part.Archive != "":
			gap, err = readBuildID(part.Archive)
			gap = path.Base(gap)
		case part.Main != "":
			gap, err = readBuildID(part.Main)
			middle = "/" + gap + "/"
		}
		if err != nil {
			return err
		}
		hash.Write([]byte(part.Text + gap))
	}
	hash.Sum(p.action[:0])
	p.buildID = spell(p.action) + middle + spell(p.action)
	return nil
}

func (p *performance) do(c command) error {
	switch c.Verb {
	case writeVerb:
		return writeFile(c.Args[0], []byte(c.Args[1]))
	case copyVerb:
		return rewrite(c.Args[0], c.Args[1], bytes.Clone)
	case checkVerb:
		sum, err := dirhash.HashDir(c.Args[0], c.Args[1], dirhash.Hash1)
		if err == nil && sum != c.Args[2] {
			return fmt.Errorf("checksum mismatch: go.sum gives %s the hash of another module or version", c.Args[1])
		}
		return err
	case packVerb:
		return pack(c.Args[0], c.Args[1:])
	case stampVerb:
		return stamp(c.Args[0], p.buildID)
	case runVerb:
		if err := p.process(c).Run(); err != nil {
			return fmt.Errorf("%s: %w", path.Base(c.Args[0]), err)
		}
		return nil
	case testVerb:
		return p.test(c)
	case tryVerb:
		_ = p.process(c).Run() // go ignores how vet fares with a package that is only imported
		return nil
	case seedVerb:
		return cmp.Or(quietTelemetry(), seedCache())
	case exportVerb:
		return p.askGo(c, p.export)
	case cgoFilesVerb:
		return p.askGo(c, useCgoFiles)
	case offerVerb:
		change := forgetAction
		if c.Args[0] == "main" { // the build ID of its program holds its own
			change = bytes.Clone
		}
		return cmp.Or(rewrite(workDir+"_pkg_.a", outDir+archiveOut, change), writeFile(outDir+actionOut, p.action[:]))
	}
	return errors.New(c.Args[0])
}

// test runs a test program as go does, which reads its output to the end.
func (p *performance) test(c command) error {
	process := p.process(c)
	output := &struct{ io.Writer }{p.log} // which takes a pipe
	process.Stdout, process.Stderr, process.WaitDelay = output, output, waitDelay(c.Args)
	switch err := process.Run(); {
	case errors.Is(err, exec.ErrWaitDelay):
		return fmt.Errorf("*** Test I/O incomplete %v after exiting", process.WaitDelay)
	case err != nil:
		return fmt.Errorf("%s: %w", path.Base(c.Args[0]), err)
	}
	return nil
}

// waitDelay is how long go waits for a test's output after its exit, or 0 for ever. go prints that nowhere.
func waitDelay(arguments []string) time.Duration {
	var timeout time.Duration
	for _, argument := range arguments {
		if value, ok := strings.CutPrefix(argument, "-test.timeout="); ok {
			timeout, _ = time.ParseDuration(value) // go has read it
		}
	}
	if timeout <= 0 {
		return 0
	}
	return max(timeout/10, 5*time.Second)
}

func rewrite(from, to string, change func([]byte) []byte) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, change(data), 0o666)
}

func (p *performance) process(c command) *exec.Cmd {
	for i := range c.Args {
		c.Args[i] = strings.Replace(c.Args[i], buildIDGap, p.buildID, 1)
	}
	// It needs no context: at a timeout, every process of a step gets the signal.
	process := exec.Command(c.Args[0], c.Args[1:]...)
	process.Dir, process.Stdout, process.Stderr = c.Dir, p.log, p.log
	process.Env = append(append(process.Environ(), p.Env...), c.Env...)
	return process
}

// seedCache spares go the compiles that other steps have done. It looks each up by its own hash, so none can be stale.
func seedCache() error {
	if err := os.Mkdir(goCacheDir, 0o777); err != nil {
		return err
	}
	goCache, err := cache.Open(goCacheDir)
	if err != nil {
		return err
	}
	actions, _ := filepath.Glob(actionOut + "/*") // the pattern is valid
	for _, file := range actions {
		action, noAction := os.ReadFile(file)
		archive, noArchive := os.ReadFile(path.Join(archiveOut, path.Base(file)))
		if err := cmp.Or(noAction, noArchive); err != nil {
			return err
		} else if _, _, err := goCache.PutNoVerify(cache.ActionID(action), bytes.NewReader(archive)); err != nil {
			return err
		}
	}
	return nil
}

// askGo hands on what a command prints.
func (p *performance) askGo(c command, take func(printed []byte) error) error {
	process := p.process(c)
	process.Stdout = nil
	printed, err := process.Output()
	if err != nil {
		return fmt.Errorf("go: %w", err)
	}
	return take(printed)
}

func (p *performance) export(printed []byte) error {
	archive := strings.TrimSpace(string(printed))
	if id, err := readBuildID(archive); err != nil {
		return err
	} else if path.Dir(id) != spell(p.action) {
		return errors.New("go has compiled this package in another way than it told the generator")
	}
	return rewrite(archive, workDir+"_pkg_.a", bytes.Clone)
}

// useCgoFiles tells vet of the files that cgo has written.
func useCgoFiles(printed []byte) error {
	var listed struct {
		Dir             string
		CompiledGoFiles []string
	}
	var config map[string]any
	if err := cmp.Or(json.Unmarshal(printed, &listed), readJSON(workDir+"vet.cfg", &config)); err != nil {
		return err
	}
	for i, file := range listed.CompiledGoFiles {
		if !path.IsAbs(file) {
			listed.CompiledGoFiles[i] = path.Join(listed.Dir, file)
		}
	}
	config["GoFiles"] = listed.CompiledGoFiles
	return writeJSON(workDir+"vet.cfg", config)
}
