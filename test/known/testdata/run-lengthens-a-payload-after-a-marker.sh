# known-bug run-and-appended-data more bytes
# A program searches itself from the start for a marker, and takes the rest as its data. It links a shared library of the project.
# Right: it finds what the build appended, as ninja's program does. CONTROL=1 links a static library.
. "$(dirname "$0")/_user.sh"
put l.c 'int f(void) { return 0; }'
put app.c '#include <stdio.h>' 'int f(void);' 'int main(void) { FILE *s = fopen("/proc/self/exe", "r"); int c, run = 0, rest = 0;' \
	'while (run < 16 && (c = getc(s)) != EOF) run = c == 126 ? run + 1 : 0;' \
	'while (getc(s) != EOF) rest++;' 'puts(rest > 7 ? "more bytes" : rest < 7 ? "fewer bytes" : "the data"); return f(); }'
printf '~~~~~~~~~~~~~~~~PAYLOAD' >payload
cmake_project <<<"add_library(l $(trigger && echo SHARED) l.c)"'
add_executable(app app.c)
target_link_libraries(app l)
add_custom_command(TARGET app POST_BUILD COMMAND cat ${CMAKE_SOURCE_DIR}/payload >> $<TARGET_FILE:app>)'
begin app
prepare run build.json^app
expect 'the data' "$(cat "$T/result")"
