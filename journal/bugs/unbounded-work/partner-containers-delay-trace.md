# A partner's containers delayed a trace by a round trip each

**Found by** a model's reading of the example, and reproduced in a unit test.

**How it showed.** A pack in 1,000 nested containers took 1,001 lookups in sequence. Successive containers were looked up one at a time too. Any partner can state up to 10,000.

**Cause.** The trace bounded the number of identifiers, but looked up each container only after the previous one.

**Fix.** It looks up all containers of one object together. A chain cannot be read that way, so the containers, the lots and the raw materials each get at most 500 rounds of lookups. Past that, the trace warns, and still has the lots' recalls.

**Cost.** A trace whose raw materials have over 500 separate chains of containers or transformations is now incomplete.

**Test.** `TestPartnersContainersTakeFewRoundsOfLookups`.
