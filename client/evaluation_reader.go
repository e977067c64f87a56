package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/evaluation"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

var errContractsNotQueryable = errors.New("an evaluation needs format 5 in the collection that orders its queries; " +
	"approve that format, or evaluate via a private collection that has it")

// evaluatedPrograms holds, by contract name, the *evaluatedProgram of the last version that an evaluation in one collection has needed.
type evaluatedPrograms struct{ byName sync.Map }

type evaluatedProgram struct {
	*script.Program
	version *wire.ContractVersion
}

// findProgram returns nil if the contract is not cached, or if version is set and is not the cached one.
func (p *evaluatedPrograms) findProgram(name string, version *wire.ContractVersion) *script.Program {
	value, _ := p.byName.Load(name)
	cached, _ := value.(*evaluatedProgram)
	if cached == nil || version != nil && (version.Position != cached.version.Position || !slices.Equal(version.SourceDigest, cached.version.SourceDigest)) {
		return nil
	}
	return cached.Program
}

// evaluationReader reads the contracts and the records of one evaluation.
type evaluationReader struct {
	owner        *Client
	selection    EvaluationQuery
	source       *collectionState
	contractName string
	call         script.Call
}

// evaluationState holds the inputs of a call as of position.
type evaluationState struct {
	position            uint64
	dependencyPositions map[string]uint64
	version             *wire.ContractVersion
	programs            map[string]*script.Program
	// keyFailure is the error of the key function. Without it, records is aligned with the declared keys.
	keyFailure *script.Error
	records    []evaluation.Record
	// hasOwnRecords is set if position is that of a read. lastWritePosition is the highest one of those records.
	hasOwnRecords     bool
	lastWritePosition uint64
}

// readState takes one round trip if the cached program is still installed, since it reads that program's keys beside the manifest.
func (r *evaluationReader) readState(ctx context.Context) (*evaluationState, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cached, speculative := r.source.contracts.evaluated.findProgram(r.contractName, nil), make(chan *evaluationState, 1)
	if cached != nil {
		go func() {
			state, _ := r.readRecords(ctx, cached, r.selection.At) // The second read reports the error.
			speculative <- state
		}()
	}
	manifest, err := r.readContractRecords(ctx, r.selection.At, contract.ManifestKey)
	if err != nil {
		return nil, err
	}
	versions, err := r.listInstalledVersions(manifest)
	if err != nil {
		return nil, err
	}
	version := versions[r.contractName]
	programs, err := r.loadPrograms(ctx, manifest.Position, map[string]*wire.ContractVersion{r.contractName: version})
	if err != nil {
		return nil, err
	}
	var state *evaluationState
	if programs[r.contractName] == cached {
		state = <-speculative
	}
	if state == nil || !state.joinManifest(manifest) {
		if state, err = r.readRecords(ctx, programs[r.contractName], &manifest.Position); err != nil {
			return nil, err
		}
		state.position = manifest.Position
	}
	// The other contracts may protect a written key.
	if slices.ContainsFunc(state.records, func(record evaluation.Record) bool { return record.IsWritten }) {
		programs, err = r.loadPrograms(ctx, manifest.Position, versions)
	}
	state.version, state.programs = version, programs
	return state, err
}

// joinManifest sets s.position to one at which both the records and manifest hold, and reports whether the two reads have one.
func (s *evaluationState) joinManifest(manifest *Snapshot) bool {
	if !s.hasOwnRecords || s.position > manifest.Position {
		s.position = manifest.Position
	}
	return max(s.lastWritePosition, manifest.Values[0].Position) <= s.position
}

func (r *evaluationReader) readContractRecords(ctx context.Context, at *uint64, keys ...string) (*Snapshot, error) {
	selection := Query{Collection: r.source.Name, Via: r.selection.Via, At: at, readsMessages: true}
	if cmp.Or(selection.Via, r.source.Name) != r.source.Name {
		if selection.dependencyCredential = r.owner.getIdentity().EncodeCredential(r.source.Collection, time.Now()); selection.dependencyCredential == nil {
			return nil, &QueryError{Reason: ReasonUnauthorized, Cause: fmt.Errorf("the contracts of %q need a valid profile with that collection as a scope of its own", r.source.Name)}
		}
	}
	snapshot, err := r.owner.GetAt(ctx, selection, keys...)
	if failure, isQuery := errors.AsType[*QueryError](err); isQuery && failure.Reason == ReasonMalformed && failure.Cause == nil {
		return nil, newInvalidQueryError(errContractsNotQueryable)
	}
	return snapshot, err
}

// listInstalledVersions returns the versions by contract name. It fails unless the called contract has one.
func (r *evaluationReader) listInstalledVersions(snapshot *Snapshot) (map[string]*wire.ContractVersion, error) {
	var manifest wire.ContractManifest
	if manifest.UnmarshalVT(snapshot.Values[0].Data) != nil {
		return nil, errUnexpectedResult
	}
	versions := map[string]*wire.ContractVersion{}
	for _, entry := range manifest.Contracts {
		if version := contract.GetInstalledVersion(entry); version != nil {
			versions[entry.Name] = version
		}
	}
	if versions[r.contractName] == nil {
		return nil, fmt.Errorf("%w %q: it is not installed at %s:%d", ErrUnknownContract, r.contractName, r.source.Name, snapshot.Position)
	}
	if isRetirement(versions[r.contractName]) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, r.source.buildRetiredError(r.contractName, versions[r.contractName]))
	}
	return versions, nil
}

// loadPrograms takes versions that are installed at position.
func (r *evaluationReader) loadPrograms(ctx context.Context, position uint64, versions map[string]*wire.ContractVersion) (map[string]*script.Program, error) {
	programs := map[string]*script.Program{}
	var missingNames []string
	for name, version := range versions {
		if programs[name] = r.source.contracts.evaluated.findProgram(name, version); programs[name] == nil {
			missingNames = append(missingNames, name)
		}
	}
	for names := range slices.Chunk(missingNames, MaxGetKeys) {
		var keys []string
		for _, name := range names {
			keys = append(keys, contract.FormatSourceKey(versions[name].SourceDigest))
		}
		sources, err := r.readContractRecords(ctx, &position, keys...)
		if err != nil {
			return nil, err
		}
		for index, name := range names {
			if !sources.Values[index].Exists {
				return nil, fmt.Errorf("%w %q: %s:%d lacks the source of version %d", ErrUnknownContract, name, r.source.Name, position, versions[name].Number)
			}
			if programs[name], err = compileInstalled(name, versions[name], sources.Values[index].Data); err != nil {
				return nil, err
			}
			r.source.contracts.evaluated.byName.Store(name, &evaluatedProgram{programs[name], versions[name]})
		}
	}
	return programs, nil
}

// readRecords reads the keys that program declares, in the contract's own collection as of at. It reads the collections concurrently.
func (r *evaluationReader) readRecords(ctx context.Context, program *script.Program, at *uint64) (*evaluationState, error) {
	call := r.call
	keys, failure := program.DeclareKeys(&call, &script.Budget{Steps: script.MaxSteps})
	state := &evaluationState{keyFailure: failure, records: make([]evaluation.Record, len(keys)), dependencyPositions: map[string]uint64{}}
	recordsByCollection := map[string][]*evaluation.Record{}
	for index, key := range keys {
		if state.records[index].Key = key; key.Channel == "" {
			recordsByCollection[key.Collection] = append(recordsByCollection[key.Collection], &state.records[index])
		}
	}
	names := slices.Sorted(maps.Keys(recordsByCollection))
	reads := make([]collectionRead, len(names))
	for index, name := range names {
		reads[index].selection = Query{Collection: cmp.Or(name, r.source.Name), Via: cmp.Or(r.selection.Via, r.source.Name), At: at}
		if name == "" {
			continue
		}
		var err error
		r.owner.learnCollection(ctx, name)
		if reads[index].selection.At, err = r.findDependencyPosition(name); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	var loadedBytes atomic.Int64
	for index, name := range names {
		group.Go(func() error { return reads[index].fillRecords(ctx, r.owner, recordsByCollection[name], &loadedBytes) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, name := range names {
		if read := reads[index]; name == "" {
			state.hasOwnRecords, state.position, state.lastWritePosition = true, *read.selection.At, read.lastWritePosition
		} else {
			state.dependencyPositions[name] = *read.selection.At
		}
	}
	return state, nil
}

// findDependencyPosition returns nil for the latest position.
func (r *evaluationReader) findDependencyPosition(name string) (*uint64, error) {
	if _, err := r.source.resolveSource(name); err != nil {
		return nil, &QueryError{Cause: err}
	}
	if position, isGiven := r.selection.DependencyPositions[name]; isGiven {
		return &position, nil
	}
	if r.selection.At != nil {
		return nil, newInvalidQueryError(fmt.Errorf("the call reads %q, so an evaluation at a position needs that collection's too, "+
			"as in the transaction ID %s:%d[%[1]s:42]", name, r.source.Name, *r.selection.At))
	}
	return nil, nil //nolint:nilnil // It is the value of Query.At.
}

// collectionRead reads records of one collection. Its first get sets selection.At.
type collectionRead struct {
	selection         Query
	lastWritePosition uint64
}

// fillRecords stops once loadedBytes exceeds the limit of a transaction, for which the call is refused.
func (c *collectionRead) fillRecords(ctx context.Context, owner *Client, records []*evaluation.Record, loadedBytes *atomic.Int64) error {
	for part := range slices.Chunk(records, MaxGetKeys) {
		keys := make([]string, len(part))
		for index, record := range part {
			keys[index] = record.Name
		}
		snapshot, err := owner.GetAt(ctx, c.selection, keys...)
		if err != nil {
			return err
		}
		c.selection.At = &snapshot.Position
		for index, value := range snapshot.Values {
			part[index].Data, part[index].Exists, c.lastWritePosition = value.Data, value.Exists, max(c.lastWritePosition, value.Position)
			loadedBytes.Add(int64(len(value.Data)))
		}
		if loadedBytes.Load() > contract.MaxLoadedBytes {
			break
		}
	}
	return nil
}
