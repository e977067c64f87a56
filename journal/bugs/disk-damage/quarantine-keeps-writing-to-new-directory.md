# A quarantined store wrote into the new data directory

**Found by** an independent model-run test of storage faults.

**Symptom.** After a background job of Pebble found damage, every start failed with `database already exists and is not pristine`.

**Cause.** The data directory was replaced while Pebble still ran. Pebble creates files by path, so its next log went into the new directory.

**Fix.** The process first replaces its image, and the new image quarantines the store. It costs nothing.

**Test.** `TestCorruptStoreCreatesNoFileInItsSuccessor`, which creates a file while the failing process logs. The case no longer runs,
because an executor's Pebble database now has no large tables. A port passes. It adds unread tables to an orderer's database,
and delays the read of the damaged one. Without the fix, Pebble's next log goes into the new directory, which is then quarantined too.
