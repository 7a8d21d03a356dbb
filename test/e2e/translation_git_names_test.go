package e2e_test

import "testing"

// lists keeps the names in a directory of the .git.
func lists(dir string) string {
	return `file(GLOB names RELATIVE ${CMAKE_SOURCE_DIR}/.git/` + dir + ` ${CMAKE_SOURCE_DIR}/.git/` + dir + `/*)
		file(WRITE ${CMAKE_BINARY_DIR}/names "${names}")
		`
}

const addsHook = "mkdir -p .git/hooks; echo secret >.git/hooks/pre-commit; chmod +x .git/hooks/pre-commit"

func TestAProjectFindsItsTagsAndHooksInGit(t *testing.T) {
	p := newGitProject(t, lists("refs/tags")+`file(GLOB_RECURSE sources *.c)
		execute_process(COMMAND sh -c "cat .git/refs/tags/v1.2; test -x .git/hooks/pre-commit && echo hooked
			find . -type d -exec test -e {}/probe.txt ';'" WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
			OUTPUT_FILE ${CMAKE_BINARY_DIR}/found)`)
	p.initAndCommit()
	p.git("git tag old; git pack-refs; git tag -am release v1.2; " + addsHook)
	p.build("p")
	equal(t, "the tags", p.made("names"), "v1.2")
	equal(t, "the tag and the hook", p.made("found"), p.git("git rev-parse v1.2")+"\nhooked")
}

func TestAProjectMayInstallAHookThatTheCheckoutHas(t *testing.T) {
	p := newGitProject(t, `configure_file(hook ${CMAKE_SOURCE_DIR}/.git/hooks/pre-commit COPYONLY)
		file(COPY pre-push DESTINATION ${CMAKE_SOURCE_DIR}/.git/hooks)
		execute_process(COMMAND cp hook .git/hooks/commit-msg WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
		add_custom_target(a ALL cmake -E touch a)`)
	p.Write("p/hook", "true\n")
	p.Write("p/pre-push", "true\n")
	p.initAndCommit()
	p.git(addsHook + "; cd .git/hooks; cp pre-commit pre-push; cp pre-commit commit-msg")
	p.build("p")
}

func TestWhatStepsGetOnlyInPartFailsTheBuild(t *testing.T) {
	const elsewhere = "git checkout -qb other; git commit -qm other --allow-empty; git tag v9; git checkout -q main"
	for says, c := range map[string]struct{ lines, script string }{
		"listed .git/refs/tags":  {lists("refs/tags"), elsewhere},
		"listed .git/refs/heads": {lists("refs/heads"), elsewhere},
		"a file in .git/hooks":   {"file(READ .git/hooks/pre-commit hook)", addsHook},
	} {
		t.Run(says, func(t *testing.T) {
			p := newGitProject(t, c.lines)
			p.initAndCommit()
			p.git(c.script)
			contains(t, "the failure", p.BuildFails("step_failed", "p/build.json^build-directory").Failure.Message, says)
		})
	}
}
