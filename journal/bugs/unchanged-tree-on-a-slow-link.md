# An unchanged tree cost 790 KB on a slow link

**Found by** a tester of [the one question for an upload's marks](../one-question-for-an-upload.md). No release had it.

**How it showed.** A client with an uplink of 500 kbit/s and a short round trip built an unchanged tree of 8,000 directories. That took 13 to 16 s, where 0.10 took 0.6 s and sent 8 KB.

**Cause.** A client with a round trip under 10 ms asked about all directories at once. A round trip says nothing of how much a link carries, as behind a shaper or a local tunnel.

**Fix.** The change is reverted. Asking about the root first would cure an unchanged tree, but one edit would still cost 790 KB. A new client has sent too little to know its bandwidth.

**Cost.** An upload makes four to six round trips again, as in 0.10.

**Test.** `TestAnUploadAsksOnlyAboutWhatIsNearItsChanges` counts the blobs in each call. It replaces the test of the reverted change.
