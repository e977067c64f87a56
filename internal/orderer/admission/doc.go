// Package admission decides how much work enters a collection's log, and how often.
//
// An Intake admits or rejects each submission, and groups the admitted ones into
// batches. It judges the load by the age of the oldest block that the cluster's
// executors have not answered, so it needs no estimate of what a transaction
// costs. An admitted submission counts against its client's quota until it is
// answered. A Pacer sets the minimum intervals between batches and between blocks.
package admission
