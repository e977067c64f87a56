// Package restoreplan decides, from the reports of a company's backups and stopped nodes, from where each collection
// and cluster continues after a disaster. It reads no store and signs nothing.
//
// A shared collection loses no block, since its other members hold the log. A private or closed collection continues unchanged
// if the reports prove that every block that may be committed is complete. Otherwise it needs a restart, at the highest
// reported block whose batches every shard can get.
package restoreplan
