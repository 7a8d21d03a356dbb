# A portable result was checked only against the run that made it

**How it showed.** A checkout in `/usr/src/app` got the object of one elsewhere, whose compile had found nothing at `/usr/src/app/site.h`. Likewise with a mount over `/usr/local` or over part of an own root, a script that names the second path, a link that was made again,
a path in a source of over 1 MiB, and a script that left its mount by `..`. Under `quarry ninja`, a kept depfile and a thin archive named another checkout, and `__FILE__` was that of a checkout with a longer path.

**Cause.** The builder asked whether the run's own paths had reached the result. Of the step that took it, the evaluator asked only whether a mount covered a path that the run had found absent outside the system.

**Fix.** A record now has *terms*, which the mounts of any other step must meet, and the run's own too:

- Hashes of the paths that the run looked at beyond its mounts, and of the absolute paths that its command and every file that it saw name. A scheduler thus needs no file's bytes. The tracer now lists the system's files for that.
- The way from the working directory to the other mounts, if the run used or spelt it.

The search for the run's own paths reads files of any size, link targets, and the ways between any two mounts. It seeks only the part of a path before the first sign that a tool may escape, so it need know no escapes.
A run that follows an absolute link out of a mount, or has a mount in `/usr`, holds its path. So does one that looked into a mount that its command does not name, or beside a mount at a path that no text names: it must have made that from `$PWD`.

A path after one letter counts as named too, as in the shell's `"x$PWD" = x/srv/p`, which at first was a wrong hit.

My first idea was to count every named path as looked at. But each C library names `/dev/shm` and `/var/tmp`, so no checkout there would have shared anything. For tools and binary files only the mount's own path counts, and not its parents.

**What remains the step's word.** That it does not hash, measure or match part of a path, or piece together one that it is also told. `quarry ninja` marks only commands that it understands as portable.

**Tests.** `TestPortableResultServesOnlyWherePathsCannotMatter`, `TestSearchFindsAPathWhereverItLies`, and the ninja scripts `depfile_with_a_space`, `shorter_real_path` and `thin_archive_among_the_sources`.

**Cost.** These hits are given up: between checkouts whose source and build directories lie side by side under other names, if commands use relative paths; from a checkout in `/usr`; through an absolute link in a checkout; and with Clang, which looks at `/opt`, for a checkout there.
A builder reads each file that a portable step saw, the compiler too, once for each set of mount paths. A record and a scheduler's memory of it grow by four bytes for each path. Not measured, but for this: a second checkout of a small CMake project, with GCC or Clang, has the same hits as before in `/home`, `/srv`, `/tmp`, `/var/tmp` and `/dev/shm`.
