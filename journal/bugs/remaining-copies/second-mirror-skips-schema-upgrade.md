# A mirror took another mirror's table for its own, and skipped its upgrade

**Found by** a model-run test of [the previous fix](mirror-abandons-tables-in-later-schema.md).

**How it showed.** Two mirrors of v0.3.0 shared a database, one in `public` and one in its role's schema. After the first one's upgrade, the second kept a purged value in `pg_stats`, or exited at the purge.

**Cause.** The check for the tables searched all of `search_path`, and found the new table in `public`.

**Fix.** That check runs in the one schema that the definitions use.

**Cost.** None.

**Test.** `TestMirrorInUnusualEnvironments/role_gets_a_schema`.
