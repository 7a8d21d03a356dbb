# `quarry run` buried data that a build had appended to a program

**Found by.** A tester of the fix for [run paths](run-passes-libraries-on.md).

**How it showed.** A program linked a shared library of its project, and a `POST_BUILD` command appended data to it. It read other bytes from its own end, with exit 0. And such a program did not find its library once it had copied itself elsewhere.

**Cause.** The segment with the new run path went after the data. We had noted that as a cost, on the wrong guess that it would do no harm. The run path was only relative to the file, where the built one was absolute.

**The first fix** repeated the section headers and the data after that segment. A program that searched from its start for a marker, and took all the rest, then got too many bytes. Each way to make the file longer breaks one way to find the data.

**Fix.** A file with anything after its own parts keeps its length, and the data its place. The first of these that fits is taken:

1. The run path goes into the zeros after a segment, within its last page. GNU's linker leaves about 2 KB after each of three, by default.
2. The relative entries alone replace the old text, unless a name shares its end. `$ORIGIN` is shorter than `/build/build`.
3. `quarry run` fails with the file's name, and advises `CMAKE_BUILD_RPATH_USE_ORIGIN`.

Other files get a new segment, as before. The copy's absolute directory follows each relative entry, unless its path has a `:` or a `$`.

**Tests.** `TestRunKeepsWhatABuildAppendedToAProgram` and `TestAProgramWithAppendedDataKeepsItsLengthOrIsRefused`.

**Cost.** In the first case the text lies outside the section of strings. The loader and gdb do not mind, but `readelf` cannot print it, and a linker may refuse such a library. In the second, a program that copies itself elsewhere lacks its libraries. The third stops a program that may have worked: it takes appended data, a linker that leaves no padding, and libraries some directories away.

**Open.** A program that sums its own file gets another sum, and nothing in the file shows that it does. Only unchanged bytes would do. That takes a variable, which its children inherit, or a mount at `/build`: [both were weighed](run-passes-libraries-on.md). `TestRunKeepsTheSumOfAProgram` is marked for that, and shows that the same option of CMake's avoids it.
