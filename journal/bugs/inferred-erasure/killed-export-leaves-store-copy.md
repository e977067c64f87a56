# A killed export left an unencrypted copy of the whole store

**Found by** a model that read the code.

**Symptom.** `node export-state` and `backup export` copied the store to a directory beside their output. After a kill it stayed, with every collection and all past versions, and no erasure report counted it.

**Cause.** Pebble was opened on named files, which only the command's normal end deleted.

**Fix.** Both commands copy the store's files into one file, whose name they delete before the first write, and open the store read-only on its sections. Repeating a command deletes what v0.3.0 left for that output.

**Rejected.** A copy inside the data directory could fill the node's disk. One inside the output could reach the added member.

**Cost.** `export-state` needs the space of one copy instead of two. The time was not measured.

**Test.** `TestExportsHaveNoNamedCopyOfTheStore`.
