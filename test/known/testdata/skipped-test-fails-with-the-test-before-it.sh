#!/bin/bash
# known-bug skipped-test-is-called-failed expected: quarry test to succeed
# A test skips itself, and has in its DEPENDS one that fails. "ctest -R" succeeds for the skipped one, so "quarry test -R"
# must too, as it does for one that passes. It exits with 1, and calls the skipped test failed.
# CONTROL=1 has the test pass.
. "$(dirname "$0")/_user.sh"

cmake_project <<EOF
add_test(NAME earlier COMMAND false)
add_test(NAME optional COMMAND sh -c "exit $(trigger && echo 77 || echo 0)")
set_tests_properties(optional PROPERTIES SKIP_RETURN_CODE 77 DEPENDS earlier)
EOF
begin
reference
quietly ctest --test-dir "$T/reference" -R optional
succeeds test -R optional
