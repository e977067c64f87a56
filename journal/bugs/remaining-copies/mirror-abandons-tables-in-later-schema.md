# An upgraded mirror created new tables in another schema, and left the old ones without purges

**Found by** a model-written review of the mirror.

**How it showed.** A PostgreSQL role got its own schema after v0.3.0 had created the tables in `public`. The next version created all tables again in that schema, and no longer wrote or purged the old ones.
A second role with its own schema could not start at all, because it tried to alter the tables in `public`.

**Cause.** The upgrade adds a table. `CREATE TABLE IF NOT EXISTS` looks only in the first schema of `search_path`, while every other statement looks in all of them.

**Fix.** The definitions run with one schema as their `search_path`: that of the existing tables if the role can write them, and otherwise the first.

**Test.** `TestMirrorInUnusualEnvironments/role_gets_a_schema`.
