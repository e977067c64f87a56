# The mirror kept a purged record's events once old history was deleted

**Found by** a model-run test of the connectors.

**How it showed.** The database's owner deleted old rows of `cordon_history`, as the manual allows. A later purge left the record's events in place.

**Cause.** A purge found its events only through `cordon_history`.

**Fix.** `cordon_event_keys` has the keys that each transaction with events wrote. The first start fills it from the history and the records that exist.

**Failed attempt.** The first version looked only there, and so missed the events that a mirror of v0.3.0 added after another had created the table. A model-run test of the change found that.
A purge now looks in the history too.

**Limit.** Events whose history was deleted under v0.3.0 have no keys there. The changelog says to delete them.

**Cost.** One row for each write of a transaction with events.

**Test.** `TestMirrorErasesEveryCopy`, with a deleted history and with the tables of v0.3.0.
