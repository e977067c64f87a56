// Package receipts receives what leaves the firewall, and turns bundles into clients' receipts.
//
// A release changes no state until it is verified, either by a pairing or by identical
// copies from all filters of row 0. Clients, which verify every receipt, get the first copy at once.
// Each filter has its own position in the sequence of releases, so a faulty one cannot make the orderer skip a release.
package receipts
