# A nested configuration that only tries `-march=native` is refused

**Found by.** A tester of the fix for [that flag behind a script](native-behind-a-script.md).

**How it shows.** An `ExternalProject` calls `check_c_compiler_flag(-march=native HAS)`, and builds nothing with the flag. The build fails by name. 0.10 built it.

**Cause.** A compiler does get the flag, inside a custom edge.

**Why it is open.** To the tracer, that trial looks like one that asks which instructions this processor has, whose answer goes into the program. To allow CMake's trials would record such a program for everybody. No fix was tried.

**Test.** The script `nested-probe-of-native-is-refused.sh`, which is expected to fail.
