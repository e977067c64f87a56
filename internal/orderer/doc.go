// Package orderer is the outermost tier of a cluster. It admits clients'
// submissions, orders them, pushes committed blocks into the firewall and
// returns the replies that come out.
//
// An orderer keeps one collectionLog for each collection of its company. In the
// company's voting cluster the log has a voter; in the others it follows. The
// role can change with each epoch. A transaction passes through these packages in order:
//
//	admission -> mempool -> consensus -> delivery -> (the firewall) -> receipts
//
// Package vector has the rules for dependency vectors, and package checkpoint the window
// into the firewall. Package rejoin fetches the log after the loss of the disk.
// None of the subpackages imports this one or another of them: each
// declares the interface that it needs, and this package routes messages and stores the log.
//
// An orderer holds no collection key and treats a submission's body as opaque.
// Nothing that collections share can block one of them.
package orderer
