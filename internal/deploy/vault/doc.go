// Package vault encrypts the state of a company directory with age.
//
// The state is encrypted to a random directory key. Each slot holds that key for one secret: the operator's passphrase or
// age identity, and the company's recovery key. A slot is in the same file as the state, so every backup has it.
package vault
