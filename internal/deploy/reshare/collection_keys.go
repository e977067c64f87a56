package reshare

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// keyDealings is a survivor's resharing of all of its collection keys.
type keyDealings struct {
	// secrets is the value of ResharePayload.CollectionSecrets.
	secrets []*wire.CollectionSecret
	// sharings has one element for each of secrets that has a share.
	sharings []thresholddh.Sharing
}

func (p *participant) dealCollectionKeys() (keyDealings, error) {
	var dealt keyDealings
	sorted := slices.SortedStableFunc(slices.Values(p.config.CollectionSecrets), func(a, b *wire.CollectionSecret) int {
		return cmp.Or(cmp.Compare(a.Collection, b.Collection), cmp.Compare(a.KeyEpoch, b.KeyEpoch))
	})
	for _, secret := range sorted {
		listed := proto.CloneOf(secret)
		dealt.secrets = append(dealt.secrets, listed)
		if listed.Share == nil {
			continue
		}
		listed.Share.Scalar = nil
		key, err := keyring.LoadKey(p.config, ledger.CollectionID(secret.Collection), secret.KeyEpoch)
		if err != nil {
			return dealt, fmt.Errorf("collection %q: %w", p.directory.FormatCollectionName(ledger.CollectionID(secret.Collection)), err)
		}
		sharing, err := key.Shares[0].Deal(p.random)
		if err != nil {
			return dealt, err
		}
		dealt.sharings = append(dealt.sharings, sharing)
	}
	return dealt, nil
}

func areSecretsEqual(a, b []*wire.CollectionSecret) bool {
	return slices.EqualFunc(a, b, func(first, second *wire.CollectionSecret) bool { return proto.Equal(first, second) })
}

// listResharedSecrets returns the secrets of payload, except for each abandoned one that another of payloads lacks.
func listResharedSecrets(payload *wire.ResharePayload, payloads []*wire.ResharePayload) []*wire.CollectionSecret {
	return slices.DeleteFunc(slices.Clone(payload.CollectionSecrets), func(secret *wire.CollectionSecret) bool {
		return secret.IsAbandoned && slices.ContainsFunc(payloads, func(other *wire.ResharePayload) bool {
			return !proto.Equal(keyring.FindSecret(other.CollectionSecrets, secret.Collection, secret.KeyEpoch), secret)
		})
	})
}

func listSharedSecrets(secrets []*wire.CollectionSecret) []*wire.CollectionSecret {
	return slices.DeleteFunc(slices.Clone(secrets), func(secret *wire.CollectionSecret) bool { return secret.Share == nil })
}

// combineCollectionKeys returns this executor's collection keys with their new shares. payloads is aligned with p.dealings.
func (p *participant) combineCollectionKeys(payloads []*wire.ResharePayload) ([]*wire.CollectionSecret, error) {
	secrets := listResharedSecrets(payloads[0], payloads)
	for offset, payload := range payloads {
		// One of the g+1 dealers is honest.
		if !areSecretsEqual(secrets, listResharedSecrets(payload, payloads)) {
			return nil, fmt.Errorf("%s and %s sent different collection secrets, so one of them is faulty",
				p.formatName(p.dealings[0].DealerIndex), p.formatName(p.dealings[offset].DealerIndex))
		}
	}
	for _, secret := range listSharedSecrets(secrets) {
		var dealings []*thresholddh.Dealing
		for offset, payload := range payloads {
			dealer, published := p.dealings[offset].DealerIndex, p.encodedDealings[offset].KeyDealings
			shared := listSharedSecrets(payload.CollectionSecrets)
			keyIndex := slices.Index(shared, keyring.FindSecret(shared, secret.Collection, secret.KeyEpoch))
			if len(published) != len(shared) || len(payload.KeySubShares) != len(shared) {
				return nil, p.blameDealer(dealer, fmt.Errorf("it does not cover exactly the %d collection keys", len(shared)))
			}
			dealing, err := thresholddh.VerifyDealing(
				secret.Share.VerificationKeys, dealer, p.index, payload.KeySubShares[keyIndex], published[keyIndex].VerificationKeys)
			if err != nil {
				return nil, p.blameDealer(dealer, err)
			}
			dealings = append(dealings, dealing)
		}
		scalar, verificationKeys, err := thresholddh.CombineDealings(dealings)
		if err != nil {
			return nil, err
		}
		secret.Share.Scalar, secret.Share.VerificationKeys = scalar, verificationKeys
	}
	return secrets, nil
}

// switchCollectionKeys replaces each share that the resharing covered. A key epoch that came later keeps its share.
func switchCollectionKeys(nodeConfig *wire.NodeConfig) {
	for index, secret := range nodeConfig.CollectionSecrets {
		if next := keyring.FindSecret(nodeConfig.Reshare.NextCollectionSecrets, secret.Collection, secret.KeyEpoch); next != nil {
			nodeConfig.CollectionSecrets[index] = next
		}
	}
}
