# An install as root left a build directory that the user could not use

**How it showed.** After `sudo -E quarry ninja install`, the user's builds failed with "permission denied", and so did `rm -rf build`. Under ninja the same steps work.

**Found by.** A tester of the clients.

**Cause.** Root has another environment, so Quarry ran the edges again, and made their files and directories anew as root's.

**Fix.** When root's build in another user's directory ends, the files that runs which ninja would skip have replaced go back to their owners (`owners.go`). So do all directories that were made again, and files that came back equal, as the header of Meson's `vcs_tag` does. New files and directories of such runs in the project, what such a run of the generator has written, and `.quarry`, go to the build directory's owner.

**Tried.** Giving back every replaced or new file, as soon as its edge had ended. A review showed a program that was meant to be setuid root become the user's, and a `tar` store the wrong owner.

After that, new files stayed root's for one version, and `root_in_a_users_directory` was changed to allow it. A review of that change had it undone. Giving them back at the end of the build shows no edge a wrong owner.

**Rejected.** Overlooking root's environment. An edge that uses it would differ from a clean build unnoticed.

**Tests.** `rules/root_in_a_users_directory`, `rules/roots_own_files_stay_roots`, `rules/root_regenerates_in_a_users_directory` and `rules/root_killed_in_a_users_directory`. At first the warden still made directories as root's.

**Cost.** The edges still run once as root, and again in the user's next build. A file that gets other bytes from an edge which ninja would have run too is root's, as in a clean build, even where ninja would have written it in place. The generator's files stay root's if the build is killed, and any file can if the build and its warden are both killed.
