package keyringtest

import (
	"iter"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// maxObservedCount bounds the encapsulations of which a Decryptor keeps observed values.
const maxObservedCount = 1 << 16

type keyID struct {
	collection uint64
	keyEpoch   uint32
}

type valueID struct {
	keyID
	encapsulation seal.Encapsulation
}

// indexedPartial is a partial value of the executor with index, in any cluster.
type indexedPartial struct {
	index   int
	encoded [thresholddh.PointSize]byte
}

// Decryptor pools the collection keys of several nodes. It is not safe for concurrent use.
type Decryptor struct {
	executorCount int
	openers       map[keyID]*submission.Opener
	shares        map[keyID][]*thresholddh.Share
	observed      map[valueID][]indexedPartial
}

// NewDecryptor loads the keys that configs have for the collections of directory.
func NewDecryptor(directory *ledger.Directory, configs ...*wire.NodeConfig) (*Decryptor, error) {
	d := &Decryptor{
		executorCount: directory.ExecutorCount(), openers: map[keyID]*submission.Opener{},
		shares: map[keyID][]*thresholddh.Share{}, observed: map[valueID][]indexedPartial{},
	}
	wholeKeys := map[keyID]*submission.Opener{}
	for _, nodeConfig := range configs {
		for _, secret := range nodeConfig.CollectionSecrets {
			id, collection := keyID{secret.Collection, secret.KeyEpoch}, directory.FindCollection(ledger.CollectionID(secret.Collection))
			if collection == nil {
				continue
			}
			key, err := keyring.LoadKey(nodeConfig, collection.ID, id.keyEpoch)
			if err != nil {
				return nil, err
			}
			d.openers[id] = submission.NewOpener(directory, collection, key.CollectionKey, id.keyEpoch)
			d.shares[id] = append(d.shares[id], key.Shares...)
			if wholeKey, err := seal.NewCollectionKey(secret.Secret); err == nil {
				wholeKeys[id] = submission.NewOpener(directory, collection, wholeKey, id.keyEpoch)
			}
		}
	}
	maps.Copy(d.openers, wholeKeys)
	return d, nil
}

// ObserveMessage keeps the partial values in message, if it has any.
func (d *Decryptor) ObserveMessage(from ledger.NodeID, message *wire.Message) {
	if len(d.observed) > maxObservedCount {
		clear(d.observed)
	}
	values := message.GetExecutor().GetPartialValues()
	const size = thresholddh.PointSize
	for offset := 0; offset+size <= min(len(values.GetEncapsulations()), len(values.GetValues())); offset += size {
		id := valueID{keyID{message.Collection, values.KeyEpoch}, seal.Encapsulation(values.Encapsulations[offset:])}
		if value := (indexedPartial{from.Index(), [size]byte(values.Values[offset:])}); !slices.Contains(d.observed[id], value) {
			d.observed[id] = append(d.observed[id], value)
		}
	}
}

// FindOpener returns the opener of the key epoch that target names, or nil.
func (d *Decryptor) FindOpener(target *ledger.Submission) *submission.Opener {
	return d.openers[keyID{target.Envelope.Collection, target.Envelope.KeyEpoch}]
}

// Open tries a whole key, and then every choice of g+1 partial values with distinct executor indexes, whatever their
// clusters and generations. It returns nil if none decrypts target.
func (d *Decryptor) Open(target *ledger.Submission) *submission.Opened {
	opener := d.FindOpener(target)
	if opener == nil {
		return nil
	}
	if opened := opener.Open(target); opened != nil {
		return opened
	}
	for sessions := range d.listSessionChoices(opener, target) {
		if opened := opener.OpenWith(target, func(each seal.Encapsulation) *seal.Session { return sessions[each] }); opened != nil {
			return opened
		}
	}
	return nil
}

// OpenReply tries the same choices of partial values on the reply to target, which has one transaction.
// It does not depend on the request's plaintext. It returns nil if no choice decrypts the reply.
func (d *Decryptor) OpenReply(target *ledger.Submission, reply *wire.Reply) []byte {
	opener, start := d.FindOpener(target), len(target.Body.Ciphertext)
	if opener == nil {
		return nil
	}
	reservation := seal.Reservation{Start: start, End: start + int(target.Envelope.ResultBytes)}
	for sessions := range d.listSessionChoices(opener, target) {
		var list seal.SessionList
		for _, encapsulation := range opener.AppendEncapsulations(nil, target) {
			list = append(list, sessions[encapsulation])
		}
		if slices.Contains(list, nil) {
			continue
		}
		if plaintext, err := list.OpenReply(reservation, reply.Position, reply.Ciphertext); err == nil {
			return plaintext
		}
	}
	return nil
}

// listSessionChoices yields the sessions of target's encapsulations under each choice of g+1 partial values.
func (d *Decryptor) listSessionChoices(opener *submission.Opener, target *ledger.Submission) iter.Seq[map[seal.Encapsulation]*seal.Session] {
	return func(yield func(map[seal.Encapsulation]*seal.Session) bool) {
		id := keyID{target.Envelope.Collection, target.Envelope.KeyEpoch}
		candidates, candidateCount := map[seal.Encapsulation][][32]byte{}, 0
		for _, encapsulation := range opener.AppendEncapsulations(nil, target) {
			if points := d.listSharedPoints(valueID{id, encapsulation}); len(points) > 0 {
				candidates[encapsulation], candidateCount = points, max(candidateCount, len(points))
			}
		}
		for choice := range candidateCount {
			sessions := map[seal.Encapsulation]*seal.Session{}
			for encapsulation, points := range candidates {
				sessions[encapsulation] = opener.DeriveSession(encapsulation, points[choice%len(points)])
			}
			if !yield(sessions) {
				return
			}
		}
	}
}

func (d *Decryptor) listSharedPoints(id valueID) (points [][32]byte) {
	base, shares := thresholddh.ParseBase(id.encapsulation), d.shares[id.keyID]
	if base == nil || len(shares) == 0 {
		return nil
	}
	values := slices.Clone(d.observed[id])
	for _, share := range shares {
		values = append(values, indexedPartial{share.GetIndex(), share.ComputePartial(base).Encoded})
	}
	chosen := make([]*thresholddh.Partial, d.executorCount)
	var extendChoice func(remaining []indexedPartial)
	extendChoice = func(remaining []indexedPartial) {
		if point, ok := shares[0].CombineProven(chosen); ok {
			points = append(points, point)
			return
		}
		for offset, value := range remaining {
			if chosen[value.index] == nil {
				chosen[value.index] = thresholddh.ParsePartial(value.encoded)
				extendChoice(remaining[offset+1:])
				chosen[value.index] = nil
			}
		}
	}
	extendChoice(values)
	return points
}
