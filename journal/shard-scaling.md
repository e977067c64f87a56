# What limits eight shards

**Question for separate machines.** One machine cannot saturate eight shards. With two cores per node, which role limits their rate, and does a longer packing interval raise it?
