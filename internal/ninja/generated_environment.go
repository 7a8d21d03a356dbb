package ninja

// The generator's environment is part of the configuration, and the user may build from another shell. So a try's file
// replaces the user's only if the try had an environment that is known to have made the user's.

import (
	"context"
	"crypto/sha256"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

const otherEnvironment = "it may have been configured with other variables, which you would have to set first"

var (
	// toolVariable matches what common tools read unasked.
	toolVariable = regexp.MustCompile(
		`^(\w*PATH|HOME|USER|LOGNAME|TZ|LANG|LC_\w+|SOURCE_DATE_EPOCH|CC|CXX|(C|CXX|CPP|LD)FLAGS|PKG_CONFIG\w*)=`)
	// secretVariable matches what is not recorded even under seal.
	secretVariable = regexp.MustCompile(`(?i)^[^=]*(TOKEN|SECRET|PASS|KEY|CRED|AUTH|COOKIE|PRIVATE)|://[^/]*@`)
	// variableUse matches a name as CMake, a shell or a call like getenv has it.
	variableUse = regexp.MustCompile(`(?:\$?ENV\{|\$\{?|["'])(\w+)`)
	// askingCommand matches the ways in which a CMake project may learn of variables: by name, through a program or a
	// module, in a search, or with the time.
	askingCommand = regexp.MustCompile(
		`(?i)ENV\b|exec(ute_process|_program)|include\s*\(\s*"?\w+[\s")]|find_|\bPROGRAM\b|TIMESTAMP`)
)

// signEnvironment takes a hash that cannot be run backwards, since a variable may be a secret.
func signEnvironment() disk.Signature {
	sum := sha256.Sum256([]byte(strings.Join(environment(), "\x00")))
	return signText(string(sum[:]))
}

// generatorText returns the generator's commands, and the project's files that it has read.
func (b *build) generatorText(r *state.Record) string {
	const largestScript = 1 << 20
	var texts []string
	for _, t := range b.generatorTasks() {
		texts = append(texts, t.command())
	}
	for _, look := range r.Found {
		if id := look.File; look.Sight == disk.Content && !b.isSurroundings(id) &&
			b.files.Stat(id).IsRegular() && b.files.Stat(id).Size <= largestScript {
			text := readText(b.files.Path(id))
			if !compiledFile.MatchString(b.files.Name(id)) || strings.Contains(text, "$ENV{") { // as a template may
				texts = append(texts, text)
			}
		}
	}
	return strings.Join(texts, "\n")
}

func nameOf(variable string) string {
	name, _, _ := strings.Cut(variable, "=")
	return name
}

func isUnset(variable string) bool { return !strings.Contains(variable, "=") }

// environmentWith lays recorded variables over the user's. Others stay, since a changed project may come to read them.
func environmentWith(recorded []string) []string {
	names := map[string]bool{}
	for _, variable := range recorded {
		names[nameOf(variable)] = true
	}
	env := slices.DeleteFunc(environment(), func(variable string) bool {
		return names[nameOf(variable)] || toolVariable.MatchString(variable) && !secretVariable.MatchString(variable)
	})
	env = slices.DeleteFunc(append(env, recorded...), isUnset)
	slices.Sort(env)
	return env
}

// chooseEnvironment returns that of the tries, which is nil for the user's.
func (c *comparison) chooseEnvironment() []string {
	known, recorded := c.state.Findings.Environment, c.state.Findings.Sufficient.Open()
	if c.asBefore = known == signEnvironment(); c.asBefore || !c.current || recorded == nil {
		return nil
	}
	c.asBefore = true
	return environmentWith(recorded)
}

// likelyVariables returns those of the try that the generator may well need, set or not, but for plain secrets.
func (c *comparison) likelyVariables(env []string) (likely []string) {
	if env == nil {
		env = environment()
	}
	named := map[string]bool{}
	for _, use := range variableUse.FindAllStringSubmatch(c.text(), -1) {
		named[use[1]] = true
	}
	delete(named, "TMPDIR") // the directory of that time may be gone
	for _, variable := range env {
		if (named[nameOf(variable)] || toolVariable.MatchString(variable)) && !secretVariable.MatchString(variable) {
			likely = append(likely, variable)
		}
		delete(named, nameOf(variable))
	}
	return append(likely, slices.Sorted(maps.Keys(named))...)
}

// recordEnvironment keeps the likely variables if a try shows that they alone make the user's files.
func (c *comparison) recordEnvironment(ctx context.Context) error {
	known, job := c.state.Findings, c.try.job
	variables := c.likelyVariables(job.Env)
	if c.current && len(c.swaps) == 0 && slices.Equal(known.Sufficient.Open(), variables) {
		c.found.Environment, c.found.Sufficient = known.Environment, known.Sufficient
		return nil
	}
	if job.Env == nil || slices.Equal(job.Env, environment()) {
		c.found.Environment = signEnvironment()
	}
	if !c.try.isWhole() || c.rerun || c.found.DoubtsEnvironment() {
		if c.current {
			c.found.Sufficient = known.Sufficient
		}
		return nil
	}
	job.Env = append(slices.DeleteFunc(slices.Clone(variables), isUnset), "TMPDIR="+os.TempDir())
	made, err := c.configure(ctx, job)
	if err == nil && made.isWhole() && !c.differsFromTry(made) {
		c.found.Sufficient = state.Seal(variables)
	}
	return err
}

// ignoresVariables reports whether the generator is CMake, on a project that has no way to ask for one.
func (c *comparison) ignoresVariables() bool {
	return c.exists(cmakeCache) && !askingCommand.MatchString(c.text())
}

// isReproduced reports whether the try's environment is known to have made a file as the user has it.
func (c *comparison) isReproduced(id disk.ID) bool {
	last, now := c.old.Write(id), c.files.Sign(id, disk.Bytes)
	switch stale := c.state.Findings.Stale[c.files.Path(id)]; {
	case stale.Reproduced && stale.Signature == now:
		return c.asBefore
	case c.regenerated != 0 && (now == disk.Absent || c.files.Stat(id).Changed >= c.regenerated):
		return true
	case last == nil:
		return c.asBefore && c.current && now == disk.Absent && !c.state.Findings.DoubtsEnvironment()
	}
	return c.asBefore && (last.After == now || c.isAsAnEdgeLeft(id))
}
