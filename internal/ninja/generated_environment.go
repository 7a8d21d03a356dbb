package ninja

// The generator's environment is part of the configuration, and the user may build from another shell. So a try's file
// replaces the user's only if the try had an environment that is known to have made the user's.

import (
	"context"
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
	// secretVariable matches what must not be written to the build directory.
	secretVariable = regexp.MustCompile(`(?i)^[^=]*(TOKEN|SECRET|PASS|KEY|CRED|AUTH|COOKIE|PRIVATE)|://[^/]*@`)
	// variableUse matches a name as CMake, a shell or a call like getenv has it.
	variableUse = regexp.MustCompile(`(?:\$?ENV\{|\$\{?|["'])(\w+)`)
	// askingCommand matches the ways in which a CMake project may learn of variables: by name, through a program or a
	// module, in a search, or with the time.
	askingCommand = regexp.MustCompile(
		`(?i)ENV\b|exec(ute_process|_program)|include\s*\(\s*"?\w+[\s")]|find_|\bPROGRAM\b|TIMESTAMP`)
)

func signEnvironment() disk.Signature { return signText(strings.Join(environment(), "\x00")) }

// generatorText returns the generator's commands, and the project's files that it has read.
func (b *build) generatorText(r *state.Record) string {
	const largestScript = 1 << 20
	var texts []string
	for _, t := range b.generatorTasks() {
		texts = append(texts, t.command())
	}
	for _, look := range r.Found {
		if id := look.File; look.Sight == disk.Content && !b.isSurroundings(id) &&
			b.files.Stat(id).IsRegular() && b.files.Stat(id).Size <= largestScript &&
			!compiledFile.MatchString(b.files.Name(id)) {
			texts = append(texts, readText(b.files.Path(id)))
		}
	}
	return strings.Join(texts, "\n")
}

// withTemporaryDir completes recorded variables. The directory of that time may be gone.
func withTemporaryDir(variables []string) []string {
	return append(slices.Clone(variables), "TMPDIR="+os.TempDir())
}

// chooseEnvironment returns that of the tries, which is nil for the user's.
func (c *comparison) chooseEnvironment() []string {
	known := c.state.Findings
	if c.asBefore = known.Environment == signEnvironment(); c.asBefore || !c.current || known.Variables == nil {
		return nil
	}
	c.asBefore = true
	return withTemporaryDir(known.Variables)
}

// likelyVariables returns those of this build that the generator may well need, but for secrets.
func (c *comparison) likelyVariables() []string {
	named := map[string]bool{}
	for _, use := range variableUse.FindAllStringSubmatch(c.text(), -1) {
		named[use[1]] = true
	}
	return slices.DeleteFunc(environment(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "TMPDIR" || secretVariable.MatchString(variable) ||
			!named[name] && !toolVariable.MatchString(variable)
	})
}

// recordEnvironment keeps the likely variables if a try shows that they alone make the user's files.
func (c *comparison) recordEnvironment(ctx context.Context) error {
	if known := c.state.Findings; c.current && known.Variables != nil {
		c.found.Environment, c.found.Variables = known.Environment, known.Variables
		return nil
	}
	c.found.Environment = signEnvironment()
	if !c.try.isWhole() || c.rerun || c.found.DoubtsEnvironment() {
		return nil
	}
	job, variables := c.try.job, c.likelyVariables()
	job.Env = withTemporaryDir(variables)
	made, err := c.configure(ctx, job)
	if err == nil && made.isWhole() && !c.differsFromTry(made) {
		c.found.Variables = variables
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
