# known-bug custom-target-lists-no-tests got: exit 0: 1 test passed
# A custom target, given to init, lists the failing test of a program outside "all". Right: exit 1. CONTROL=1 declares BYPRODUCTS.
. "$(dirname "$0")/_user.sh"
put a.c 'int main(void){return 0;}'
put v.c 'int main(void){return 1;}'
script list.sh 'echo "add_test(listed $PWD/v)" >v.cmake'
cmake_project <<E
add_executable(a a.c)
add_test(NAME a COMMAND a)
add_executable(v EXCLUDE_FROM_ALL v.c)
add_custom_target(tests COMMAND \${CMAKE_SOURCE_DIR}/list.sh DEPENDS v $(trigger || echo BYPRODUCTS v.cmake))
file(WRITE \${CMAKE_BINARY_DIR}/inc.cmake "include(\${CMAKE_BINARY_DIR}/v.cmake OPTIONAL)")
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES \${CMAKE_BINARY_DIR}/inc.cmake)
E
reference; quietly ninja -C "$T/reference" tests
ctest --test-dir "$T/reference" >/dev/null 2>&1 && broken "CTest passes"
begin all tests
tests_fail
