# `quarry run` buried data that a build had appended to a program

**Found by.** A tester of the fix for [run paths](run-passes-libraries-on.md).

**How it showed.** A program linked a shared library of its project, and a `POST_BUILD` command appended data to it. It read other bytes from its own end, with exit 0. And such a program did not find its library once it had copied itself elsewhere.

**Cause.** The segment with the new run path went after the data. We had noted that as a cost, on the wrong guess that it would do no harm. The run path was only relative to the file, where the built one was absolute.

**Fix.** The section headers, and all that follows them, are repeated after that segment. So the data is found from the end of the file, from the end of those headers, and at its old offset. The copy's absolute directory follows each relative entry, unless its path has a `:` or a `$`.

**Test.** `TestRunKeepsWhatABuildAppendedToAProgram`.

**Cost.** The copy has the data twice.

**Open.** A program that searches from its start for a marker, and takes all the rest, gets too many bytes. One that sums its own file gets another sum. Moving the data would help the first, but break programs that know its offset. A refusal would stop all the programs that now work. The script `run-lengthens-a-payload-after-a-marker.sh` shows it. A way to try is to keep the file's length, with the run path in the padding of a segment, where there is any.
