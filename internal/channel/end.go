package channel

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// MaxSignerCount is the width of MessageRecord.signers.
	MaxSignerCount = 64
	saltBytes      = 16
	locatorBytes   = 8
)

var keyEncoding = base64.RawURLEncoding

// End is one contract's end of a channel. Both ends can send.
type End struct {
	// Name is the contract's own name of the channel.
	Name string
	// Signers names the companies that must all attest a message or a verdict.
	Signers []string

	// id is the same at both ends.
	id  ledger.Hash
	key *wire.ChannelKey
}

// Location is the only place in which an End can be installed.
type Location struct {
	ConsortiumID []byte
	Collection   *ledger.Collection
	Contract     string
}

// Signer is a company and the first release key of each of its clusters.
type Signer struct {
	Name             string
	FirstReleaseKeys [][]byte
}

// Create returns the ends of a new channel, in the order of locations.
func Create(name string, signers []Signer, locations [2]Location) [2]*End {
	var salts [2][saltBytes]byte
	for index := range salts {
		_, _ = rand.Read(salts[index][:]) // crypto/rand.Read never fails.
	}
	return CreateWithSalts(name, signers, locations, salts)
}

// CreateWithSalts is Create for a simulation, which must be repeatable.
func CreateWithSalts(name string, signers []Signer, locations [2]Location, salts [2][saltBytes]byte) (ends [2]*End) {
	for index, location := range locations {
		end := &End{Name: name, key: &wire.ChannelKey{Salt: salts[index][:]}}
		for _, signer := range signers {
			end.Signers = append(end.Signers, signer.Name)
			end.key.ReleaseKeyDigests = append(end.key.ReleaseKeyDigests, computeKeysDigest(signer.FirstReleaseKeys))
		}
		end.key.Address, ends[index] = end.computeAddress(location), end
	}
	for index, end := range ends {
		end.key.PeerAddress, end.key.PeerLocator = ends[1-index].key.Address, end.computeLocator(locations[1-index].Collection)
		end.id = end.computeID()
	}
	return ends
}

// Parse returns the end with the arguments of a declaration.
func Parse(name string, signers []string, encodedKey string) (*End, error) {
	end := &End{Name: name, Signers: signers, key: &wire.ChannelKey{}}
	decoded, err := keyEncoding.DecodeString(encodedKey)
	if err != nil || end.key.UnmarshalVT(decoded) != nil || len(end.key.Salt) != saltBytes {
		return nil, errors.New("key is malformed; copy it from the output of 'cordon channel create'")
	}
	if len(signers) < 1 || len(signers) > MaxSignerCount || len(signers) != len(end.key.ReleaseKeyDigests) {
		return nil, fmt.Errorf("signers has %d names, and key is for %d of at most %d", len(signers), len(end.key.ReleaseKeyDigests), MaxSignerCount)
	}
	end.id = end.computeID()
	return end, nil
}

// FormatDeclaration returns the line that declares e in a contract.
func (e *End) FormatDeclaration() string {
	quoted := make([]string, len(e.Signers))
	for index, name := range e.Signers {
		quoted[index] = fmt.Sprintf("%q", name)
	}
	return fmt.Sprintf("channel(%q, signers = [%s], key = %q)\n", e.Name, strings.Join(quoted, ", "), keyEncoding.EncodeToString(wire.Encode(e.key)))
}

// BelongsTo reports whether e was created for location, with its present signers.
func (e *End) BelongsTo(location Location) bool {
	return bytes.Equal(e.key.Address, e.computeAddress(location))
}

// GetAddress returns the hash that identifies e. It is read-only.
func (e *End) GetAddress() []byte { return e.key.Address }

// LeadsTo reports whether the other end was created for collection.
func (e *End) LeadsTo(collection *ledger.Collection) bool {
	return bytes.Equal(e.key.PeerLocator, e.computeLocator(collection))
}

func (e *End) computeLocator(collection *ledger.Collection) []byte {
	return new(hashFields("channel-locator", e.key.Salt, collection.GenesisHash[:]))[:locatorBytes]
}

// IsPeerOf reports whether other is the other end of e's channel.
func (e *End) IsPeerOf(other *End) bool {
	return e.id == other.id && bytes.Equal(e.key.PeerAddress, other.key.Address)
}

// IsSameEnd reports whether other has the declaration of e, except for its name.
func (e *End) IsSameEnd(other *End) bool {
	return slices.Equal(e.Signers, other.Signers) && bytes.Equal(wire.Encode(e.key), wire.Encode(other.key))
}

// HasKeysOf reports whether signer is one of e's, with these keys.
func (e *End) HasKeysOf(signer Signer) bool {
	index := slices.Index(e.Signers, signer.Name)
	return index >= 0 && bytes.Equal(e.key.ReleaseKeyDigests[index], computeKeysDigest(signer.FirstReleaseKeys))
}

// GetSignerBit returns the bit of company in a set of signers, or zero if it is no signer.
func (e *End) GetSignerBit(company string) uint64 {
	if index := slices.Index(e.Signers, company); index >= 0 {
		return 1 << index
	}
	return 0
}

// ListMissingSigners returns the signers whose bits are not in signerBits.
func (e *End) ListMissingSigners(signerBits uint64) (names []string) {
	for index, name := range e.Signers {
		if signerBits>>index&1 == 0 {
			names = append(names, name)
		}
	}
	return names
}

func (e *End) computeAddress(location Location) []byte {
	return new(hashFields("channel-address", e.key.Salt, location.ConsortiumID, []byte(location.Collection.Name), []byte(location.Contract), e.hashSigners()))[:]
}

func (e *End) computeID() ledger.Hash {
	addresses := [][]byte{e.key.Address, e.key.PeerAddress}
	slices.SortFunc(addresses, bytes.Compare)
	return hashFields("channel-id", addresses[0], addresses[1], e.hashSigners())
}

func (e *End) hashSigners() []byte {
	var fields [][]byte
	for index, name := range e.Signers {
		fields = append(fields, []byte(name), e.key.ReleaseKeyDigests[index])
	}
	return new(hashFields("channel-signers", fields...))[:]
}

func computeKeysDigest(keys [][]byte) []byte { return new(hashFields("release-keys", keys...))[:] }

// hashFields prefixes each field with its length, so that no two lists have the same encoding.
func hashFields(domain string, fields ...[]byte) ledger.Hash {
	var encoded []byte
	for _, field := range fields {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
	}
	return ledger.ComputeHash(domain, encoded)
}
