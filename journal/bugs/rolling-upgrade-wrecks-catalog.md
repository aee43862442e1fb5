# A node-by-node upgrade could leave a catalog that no gateway would read

**Found by** the storage tester, a model, before 0.3.0 was released.

**How it showed.** One gateway is upgraded, and is away for 4 s. A gateway of 0.2.0 becomes director. From then on every gateway of 0.3.0 hangs up on all users.

**Cause.** To protobuf a record's checksum is an unknown field. 0.2.0 kept it when it changed the fence, so all five members had a record with a wrong checksum.

**Fix.** The checksum's tag is padded by a byte. Protobuf reads it, and writes it back without the padding, so a record that 0.2.0 has changed has no checksum. It is believed when a majority agrees,
like any other of 0.2.0.

**Cost.** The tag differs from that of unreleased builds, whose checksums are not recognised.

**Test.** `ARecordThatAnEarlierReleaseHasChangedIsNotDamaged`

**Not chosen.** A record that 0.2.0 cannot parse would leave its director with part of a directory, and it deletes by that. To believe a wrong checksum when a majority agrees would give up the
guard against damage that a back-up has spread.
