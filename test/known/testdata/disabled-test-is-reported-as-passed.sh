#!/bin/bash
# known-bug disabled-test-counts-as-passed expected: 1 test passed
# A CTest test that would fail is DISABLED, and another has it in its DEPENDS. "Disabled tests are left out",
# so one test has passed. The summary counts two, and the JUnit file has the disabled one as a case that has passed.
# CONTROL=1 leaves out DEPENDS.
. "$(dirname "$0")/_user.sh"

cmake_project <<EOF
add_test(NAME broken COMMAND false)
set_tests_properties(broken PROPERTIES DISABLED TRUE)
add_test(NAME later COMMAND true)
$(! trigger || echo 'set_tests_properties(later PROPERTIES DEPENDS broken)')
EOF
begin
own_tests pass
prepare test --junit "$T/junit.xml"
passed=$(python3 -c 'import sys, xml.etree.ElementTree as tree
print(*sorted(case.get("name") for case in tree.parse(sys.argv[1]).iter("testcase")
              if not {child.tag for child in case} & {"skipped", "failure", "error"}))' "$T/junit.xml")
expect "1 test passed: later" "$(grep -oE '^[0-9]+ tests? passed' "$T/log"): $passed"
