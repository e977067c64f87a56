// Package supplement builds and verifies what a client profile has missed since its issue: the addresses of moved orderers
// and, if the profile follows, the credentials for later collections. The company directory signs it, and the orderers deliver it.
//
// A supplement only adds to a profile. It never changes the client's key, name, permissions or validity, since the client
// rebuilds each credential from its own. See docs/internals/provisioning.md, "Supplements".
package supplement
