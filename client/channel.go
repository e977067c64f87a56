package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ErrUnknownChannel is wrapped by the error of a message whose channel no installed contract declares at one end.
var ErrUnknownChannel = errors.New("no installed contract declares the message's channel")

// ChannelEnd names a contract, which need not be installed yet.
type ChannelEnd struct{ Collection, Contract string }

// CreateChannel returns, for each of two contracts, the line that declares a new channel between them. The channel works
// once both are installed with their lines. Its signers are the companies that are members of both collections.
// name is visible to the members of both, unless it is replaced in a line. CreateChannel contacts no node.
// keyFiles holds the output of "cordon receipt keys" of each other signer, whose own approval checks it.
func (c *Client) CreateChannel(name string, first, second ChannelEnd, keyFiles ...[]byte) (declarations [2]string, err error) {
	var locations [2]channel.Location
	for index, end := range [...]ChannelEnd{first, second} {
		target, err := c.findTarget(c.engine.ctx, end.Collection)
		if err = errors.Join(err, contract.CheckName(end.Contract)); err != nil {
			return declarations, err
		}
		locations[index] = channel.Location{ConsortiumID: c.engine.directory.ConsortiumID, Collection: target.Collection, Contract: end.Contract}
	}
	keys := &wire.Directory{}
	for index, content := range keyFiles {
		var file wire.Directory
		// The decoder's error could quote a secret, if the file is a profile.
		if protojson.Unmarshal(content, &file) != nil {
			return declarations, fmt.Errorf(`key file %d is not the output of "cordon receipt keys"`, index+1)
		}
		keys.Companies = append(keys.Companies, file.Companies...)
	}
	keys.Companies = slices.Concat(c.engine.getCatalog().profile.Directory.Companies, keys.Companies)
	var signers []channel.Signer
	for _, company := range locations[0].Collection.ListMembers() {
		if locations[0].Collection.HasRemainingMember(company) && locations[1].Collection.HasRemainingMember(company) && c.engine.getCatalog().directory.FindCompany(company) != nil {
			signer := c.engine.buildSigner(keys, company)
			if signers = append(signers, signer); len(signer.FirstReleaseKeys) == 0 {
				return declarations, fmt.Errorf(`%s is a member of both collections too, so the channel needs its key file, which "cordon receipt keys" prints`, signer.Name)
			}
		}
	}
	switch {
	case contract.CheckName(name) != nil:
		return declarations, fmt.Errorf("a channel's name must be 1 to %d lower-case letters, digits, hyphens and underscores", script.MaxNameBytes)
	case first == second:
		return declarations, errors.New("both ends of the channel are the same contract")
	case len(signers) > channel.MaxSignerCount:
		return declarations, fmt.Errorf("the collections share %d members, expected at most %d", len(signers), channel.MaxSignerCount)
	}
	for index, end := range channel.Create(name, signers, locations) {
		declarations[index] = end.FormatDeclaration()
	}
	return declarations, nil
}

func (e *engine) buildOwnSigner() channel.Signer {
	return e.buildSigner(e.profile.Directory, e.company.ID)
}

func (e *engine) buildSigner(directory *wire.Directory, company ledger.CompanyID) channel.Signer {
	signer := channel.Signer{Name: e.getCatalog().directory.FindCompany(company).Name}
	for shard := range e.directory.ShardCount {
		if keys := ledger.FindEncodedClusterKeys(directory, ledger.ClusterID{Company: company, Shard: shard}); keys != nil {
			signer.FirstReleaseKeys = append(signer.FirstReleaseKeys, keys.ReleaseKey)
		}
	}
	return signer
}

// checkChannels precedes an approval. Executors cannot check a signer's keys, since they hold only their own company's.
func (c *Client) checkChannels(target *collectionState, name string, program *script.Program) error {
	signer := c.engine.buildOwnSigner()
	for _, end := range program.Channels {
		if end.GetSignerBit(signer.Name) != 0 && !end.HasKeysOf(signer) {
			return fmt.Errorf("channel %+q names %s as a signer with keys that are not its own, so another could sign in its name", end.Name, signer.Name)
		}
	}
	directory := c.engine.getCatalog().directory
	members := contract.ListMembers(directory, target.Collection, nil, nil)
	for _, later := range target.LaterMembers {
		members = append(members, &wire.NamedMember{Company: later.Company, Name: directory.FindCompany(ledger.CompanyID(later.Company)).Name})
	}
	return contract.CheckChannels(directory, target.Collection, members, name, program)
}

// installedEnd is a channel's end in an installed contract.
type installedEnd struct {
	*channel.End
	target   *collectionState
	contract string
}

// findEnd returns an end in target for which isSelected is true. It fetches the contracts unless the cached ones have such an end.
func (c *Client) findEnd(ctx context.Context, target *collectionState, isSelected func(*channel.End) bool) (installedEnd, error) {
	return c.findEndInVersions(ctx, target, 1, isSelected)
}

// findEndInVersions is findEnd for the last versionCount versions of each contract that the manifest lists.
func (c *Client) findEndInVersions(ctx context.Context, target *collectionState, versionCount int, isSelected func(*channel.End) bool) (installedEnd, error) {
	for _, notBefore := range [...]time.Time{{}, time.Now()} {
		snapshot, err := c.loadContracts(ctx, target, notBefore)
		if err != nil {
			return installedEnd{}, err
		}
		for _, entry := range snapshot.manifest.Contracts {
			versions := snapshot.versions[entry.Name]
			for _, version := range slices.Backward(versions[max(len(versions)-versionCount, 0):]) {
				if err := c.loadProgram(ctx, target, entry.Name, version); c.precedesJoinBlock(target, err) {
					continue
				} else if err != nil {
					return installedEnd{}, err
				}
				ends := version.program.Load().Channels
				if index := slices.IndexFunc(ends, isSelected); index >= 0 {
					return installedEnd{ends[index], target, entry.Name}, nil
				}
			}
		}
	}
	return installedEnd{}, fmt.Errorf("collection %q: %w; approve a version with the channel's line", target.Name, ErrUnknownChannel)
}

// findPeerCollection returns the collection at the other end, or nil unless c can deliver the messages of end.
// It sends nothing, so the members of c's other collections do not notice it.
func (c *Client) findPeerCollection(source *collectionState, end *channel.End) *collectionState {
	for _, target := range c.engine.getCatalog().collections {
		if end.GetSignerBit(c.GetCompany()) != 0 && end.LeadsTo(target.Collection) && c.getIdentity().CanReadAllKeys(target.Collection) && c.getIdentity().CanReadAllKeys(source.Collection) {
			return target
		}
	}
	return nil
}
