package client

import (
	"encoding/json"
	"errors"
)

// BuildFile returns a proof of the chosen parts as the file that "cordon receipt verify"
// checks with public keys alone. It fails unless r.HasProof.
func (r *Receipt) BuildFile(disclosure Disclosure) ([]byte, error) {
	if !r.HasProof() {
		return nil, errors.New("the outcome is verified but has no proof, since the transaction read a dependency that is now closed")
	}
	content, err := json.Marshal(r.reply.BuildFile(r.ID.target.getDirectory(), r.convertDisclosure(disclosure)))
	return append(content, '\n'), err
}
