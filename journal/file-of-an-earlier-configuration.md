# A file of an earlier configuration is taken for a source

**Open.** A project stops configuring a header into the build directory. The old one stays, and still shadows another. A fresh directory would not have it, and `quarry ninja` says nothing.

**Cause.** The generator is not observed, and also runs without Quarry. Observing it would not be enough: it keeps files that it does not look at again, such as the results of its checks and what `FetchContent` has fetched.

**Test.** `test/ninja/testdata/rules/file_of_an_earlier_configuration.txtar`. No fix was tried. One would be to configure a second directory, and to compare the files that edges use.
