package e2e_test

import "testing"

func TestInitTakesDotsThatAreNoInput(t *testing.T) {
	w := suiteCase{cmake: "add_executable(b a.c)"}.write(t)
	w.Write("beside/f", "")
	for _, option := range []string{"-DCMAKE_PREFIX_PATH=../beside", "-DROOT:PATH=..", "-DL=..;../beside/f"} {
		w.Quarry("init", "-C", "p", "--file", "other.json", "--", option).Expect(t, 2, "lies outside")
	}
	w.Quarry("init", "-C", "p", "--file", "other.json", "--",
		"-DPROMPT=Please wait ...", "-DCMAKE_C_FLAGS=-ffile-prefix-map=..=. -DLOG(f,...)=", "-DUP=..", "-DTOP=../../",
		"-DCMAKE_INSTALL_PREFIX=../beside", "-D", "CMAKE_RUNTIME_OUTPUT_DIRECTORY:PATH=../beside").Expect(t, 0)
}

func TestInitFindsAFileOfSettingsByTheNameThatBuildersGiveIt(t *testing.T) {
	w := suiteCase{cmake: "add_executable(b a.c)"}.write(t)
	w.Write("p/board.cmake", "")
	w.Quarry("init", "-C", "p", "--file", "other.json", "--",
		"--toolchain", "project/board.cmake", "-DTEXT=project/board.cmake").Expect(t, 0)
	contains(t, "the recipe", w.Read("p/other.json"),
		"'--toolchain' '/build/project/board.cmake' '-DTEXT=project/board.cmake'")
}
