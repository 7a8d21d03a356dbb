# An install as root left a build directory that the user could not use

**How it showed.** After `sudo -E quarry ninja install`, the user's builds failed with "permission denied", and so did `rm -rf build`. Under ninja the same steps work.

**Found by.** A tester of the clients.

**Cause.** Root has another environment, so Quarry ran the edges again, and made their files and directories anew as root's.

**Fix.** When root builds in another user's directory, a file that takes the place of one that Quarry removed gets that one's owner. New files of a run that ninja would skip, and `.quarry`, get the directory's (`owners.go`).

**Rejected.** Overlooking root's environment. An edge that uses it would differ from a clean build unnoticed.

**Tests.** `rules/root_in_a_users_directory` and `rules/root_killed_in_a_users_directory`. At first the warden still made directories as root's.

**Cost.** The edges still run once as root, and again in the user's next build. If root's build is killed, an edge that ninja would have run too can leave files of root's, as under ninja. So can any edge if the warden dies as well.
