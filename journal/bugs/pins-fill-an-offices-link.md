# Pins filled an office's link

**How it showed.** With 1,500 pins, an idle gateway took 920 kbit/s of a link of 1 Mbit/s. An action with a new input of 3 MB took 218 s, and 11 s without pins.

**Found by.** A tester of the connectors.

**Cause.** Each outlook had all pinned directories, five times a second. Once one took longer than its life, each message of a stream waited for the next.

**Fix.** A gateway names the digest of the pins and revocations that it has, and the leader sends only what differs. It sends them whole if it knows no such lists. Release 0.8 has no digest, and so gets and gives whole lists.

**Tests.** `TestAnOutlookHasOnlyWhatItsGatewayLacks`, `TestAnOutlookAmendsOrReplacesTheLists`.

**Cost.** The leader keeps the last lists of each gateway. They cross whole when a gateway starts, or if they changed during a failover or a lost answer.
