package e2e_test

import (
	"strings"
	"testing"
)

func TestAProgramOutsideAllListsItsTests(t *testing.T) {
	const program = "add_test(good app)\nadd_executable(g EXCLUDE_FROM_ALL g.c)\nadd_custom_target(check DEPENDS g)\n"
	const discover = "include(GoogleTest)\ngtest_discover_tests(g DISCOVERY_MODE "
	const cases, withCheck = "S.a S.b S.c:failure", "sed -i 's/json all/& check/' build.json"
	files := names{"g.c": fakeGoogleTest, "list": `echo "add_test(added $1)" >>CTestTestfile.cmake`}
	for _, mode := range []string{"POST_BUILD", "PRE_TEST"} {
		t.Run(mode, func(t *testing.T) {
			w := suiteCase{cmake: program + discover + mode + ")", files: files}.write(t)
			expectTests(t, w, 1, cases, "p/build.json^g")
			w.Shell("cd p; " + withCheck)
			expectTests(t, w, 1, cases+" good")
		})
	}
	t.Run("by its own command", func(t *testing.T) {
		const list = "add_custom_command(TARGET g POST_BUILD COMMAND sh ${CMAKE_SOURCE_DIR}/list $<TARGET_FILE:g>)"
		expectTests(t, suiteCase{cmake: program + list, files: files, prepare: withCheck}.write(t), 1, "added:failure good")
	})
}

func TestATestGetsItsOwnProgramsThoughTheyHaveVersions(t *testing.T) {
	w := suiteCase{cmake: `add_executable(own EXCLUDE_FROM_ALL a.c)
		add_library(l SHARED EXCLUDE_FROM_ALL a.c)
		set_target_properties(own l PROPERTIES VERSION 1.2 SOVERSION 1)
		add_test(NAME program COMMAND own)
		add_test(NAME library COMMAND test -e $<TARGET_SONAME_FILE:l> -a -e $<TARGET_LINKER_FILE:l>)`}.write(t)
	expectTests(t, w, 0, "library program")
}

func TestTheFirstShardRunsTheCasesThatAreNotListed(t *testing.T) {
	w := suiteCase{
		cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)",
		files: names{"g.c": strings.Replace(fakeGoogleTest, "i < 3", "i < (lists ? 2 : 3)", 1)},
	}.write(t)
	expectTests(t, w, 1, "g (shard 1):failure g (shard 2)", "--shards", "2")
}
