// Package observe says what a step saw of its input tree, and whether another tree
// would have looked the same to it. It does no I/O.
//
// The guarantee: if a Resolver made a Record from a run's accesses in one tree, and another
// tree has the same Fingerprint for it, then each of those accesses has the same answer in both.
//
// # Sharing between paths
//
// A portable step's result serves the same command at other paths, unless the path may have mattered. It is not
// shared if, in the run that made it:
//   - A mount's path is in the output, or in any file or link that the step saw, the system's too. Of a path with a
//     space or another unusual sign, the part before that is enough.
//   - A parent of a mount, other than / and /tmp, is in the output as a whole path. Or a mount's path of several
//     names is there without its first slash.
//   - A path below such a parent is in the output, and neither the command nor a file that the step saw names it. A
//     parent of one name, such as /srv, counts only at the start of a path.
//   - The way from one mount to another, such as ../src, is in the output or in a source that it saw.
//   - It left a mount by a link, or by ".." on any way but that from its working directory to another mount.
//   - Its command, or a text file that it saw in a mount, names a parent of a mount other than / and /tmp.
//   - It looked into a mount that its command does not name, or beside a mount at a path that nothing names, as a
//     search upwards does.
//   - A mount lies in /usr, where tools search unasked.
//   - Its command is not understood, and it or a text file in a mount asks for the working directory, or a second run
//     at other paths differed. The builder judges that.
//
// Nor is it shared if, in the step that would take it:
//   - A mount covers a path that the run looked at. Without a root, that is all of /usr.
//   - A mount is named in a file that the run saw, or a parent of one in a text file in a mount.
//   - The run went from its working directory to another mount by "..", or its command spells that way, and here the
//     way is another.
//   - A mount has another last name, and the run's is in the output: as a word or a new entry's name, or within one
//     although the step saw that name nowhere. A name of under four bytes counts only as a word of a text file.
package observe
