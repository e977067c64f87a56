package contract

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The system records of contracts: the manifest under manifestTag, and each source under sourceTag and its digest.
const (
	manifestTag = 'c'
	sourceTag   = 's'
)

// SystemRecord is a record that every shard of a collection stores, and no operation can name.
type SystemRecord struct{ Key, Data []byte }

// LoadFunc reads a SystemRecord.
type LoadFunc func(key []byte) (data []byte, exists bool, err error)

func buildSourceKey(digest []byte) []byte { return append([]byte{sourceTag}, digest...) }

// CheckName returns an error unless name can name a contract.
func CheckName(name string) error {
	isInvalid := func(c rune) bool { return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '_' }
	if len(name) < 1 || len(name) > script.MaxNameBytes || strings.ContainsFunc(name, isInvalid) {
		return fmt.Errorf("a contract's name must be 1 to %d lower-case letters, digits, hyphens and underscores", script.MaxNameBytes)
	}
	return nil
}

// Compile compiles the source of the named contract as executors do.
func Compile(name string, source []byte, budget *script.Budget) (*script.Program, *script.Error) {
	return script.Compile(name+".star", source, budget)
}

// CompileInstalled compiles the source of version, which a block of any format has installed.
func CompileInstalled(name string, version *wire.ContractVersion, source []byte) (*script.Program, *script.Error) {
	budget := script.Budget{Steps: script.MaxSteps, AllowsLossyJSON: true, UsesFormat1Dialect: !version.GetHasFormat2Dialect()}
	return Compile(name, source, &budget)
}

// Registry is the contracts of one collection at one position.
type Registry struct {
	directory  *ledger.Directory
	collection *ledger.Collection
	manifest   *wire.ContractManifest
	// encodedManifest is shared by the replies to inspections.
	encodedManifest []byte
	installed       map[string]installedContract
	// isChannelInstalled holds the hexadecimal addresses of the ends in installed.
	isChannelInstalled map[string]bool
	// prefixes is sorted, and none is a prefix of another.
	prefixes []protectedPrefix
	proposed proposedPrefixes
}

type installedContract struct {
	version uint64
	program *script.Program
	// position is that of the installation.
	position uint64
	replaced []replacedVersion
	// commonProgram is that of findReplacedCommonVersion, or nil.
	commonProgram *script.Program
}

type protectedPrefix struct {
	prefix   []byte
	contract string
}

// NewRegistry returns the registry of a collection without contracts.
func NewRegistry(directory *ledger.Directory, collection *ledger.Collection) *Registry {
	return &Registry{directory: directory, collection: collection, manifest: &wire.ContractManifest{}}
}

// Reload returns the registry of the same collection that load holds. r only saves
// compiling the same versions again. An error that is not from load means corruption.
func (r *Registry) Reload(load LoadFunc) (*Registry, error) {
	encoded, _, err := load([]byte{manifestTag})
	if err != nil || bytes.Equal(encoded, r.encodedManifest) {
		return r, err
	}
	loaded := NewRegistry(r.directory, r.collection)
	if loaded.manifest.UnmarshalVT(encoded) != nil {
		return nil, fmt.Errorf("contract manifest of %d bytes does not decode", len(encoded))
	}
	loaded.encodedManifest, loaded.installed = bytes.Clone(encoded), make(map[string]installedContract)
	loaded.proposed = indexProposedPrefixes(loaded.manifest)
	for _, entry := range loaded.manifest.Contracts {
		version := GetInstalledVersion(entry)
		if version == nil {
			continue
		}
		current := r.installed[entry.Name]
		if current.version != version.Number {
			if current, err = loadContract(entry, load); err != nil {
				return nil, err
			}
		}
		loaded.installContract(entry.Name, current)
	}
	return loaded, nil
}

// loadContract compiles the installed version of entry, and its latest replaced ones.
func loadContract(entry *wire.ContractEntry, load LoadFunc) (_ installedContract, err error) {
	installed := GetInstalledVersion(entry)
	loadProgram := func(_ int, version *wire.ContractVersion) *script.Program {
		source, exists, loadErr := load(buildSourceKey(version.SourceDigest))
		// An added member lacks the sources that were replaced before it joined.
		if err = cmp.Or(err, loadErr); err != nil || !exists && version != installed && version != installed.CommonVersion {
			return nil
		}
		program, failure := CompileInstalled(entry.Name, version, source)
		if digest := sha256.Sum256(source); failure != nil || !bytes.Equal(digest[:], version.SourceDigest) {
			err = fmt.Errorf("the source of the contract installed at position %d is damaged or does not compile", version.Position)
		}
		return program
	}
	contract := installedContract{version: installed.Number, program: loadProgram(0, installed), position: installed.Position, replaced: listReplacedVersions(entry, loadProgram)}
	if common := findReplacedCommonVersion(entry); common != nil {
		contract.commonProgram = loadProgram(0, common)
	}
	return contract, err
}

// GetInstalledVersion returns nil if no version of entry is installed.
func GetInstalledVersion(entry *wire.ContractEntry) *wire.ContractVersion {
	if len(entry.GetVersions()) == 0 {
		return nil
	}
	return entry.Versions[len(entry.Versions)-1]
}

// installContract modifies r, which must not be shared yet and must own r.installed.
func (r *Registry) installContract(name string, contract installedContract) {
	r.installed[name], r.isChannelInstalled = contract, map[string]bool{}
	for _, other := range r.installed {
		for _, end := range other.program.Channels {
			r.isChannelInstalled[hex.EncodeToString(end.GetAddress())] = true
		}
	}
	r.prefixes = slices.DeleteFunc(slices.Clone(r.prefixes), func(p protectedPrefix) bool { return p.contract == name })
	for _, prefix := range contract.program.ProtectedPrefixes {
		index, _ := r.searchPrefixes([]byte(prefix))
		r.prefixes = slices.Insert(r.prefixes, index, protectedPrefix{[]byte(prefix), name})
	}
}

func (r *Registry) searchPrefixes(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(r.prefixes, key, func(p protectedPrefix, key []byte) int { return bytes.Compare(p.prefix, key) })
}

// findProtector returns the name of the only contract that may write key, or "".
func (r *Registry) findProtector(key []byte) string {
	if len(r.prefixes) == 0 {
		return ""
	}
	index, found := r.searchPrefixes(key)
	if !found {
		index--
	}
	if index >= 0 && bytes.HasPrefix(key, r.prefixes[index].prefix) {
		return r.prefixes[index].contract
	}
	return ""
}

// findOverlap returns another contract than name that protects a key with prefix, or "".
func (r *Registry) findOverlap(name string, prefix []byte) string {
	if protector := r.findProtector(prefix); protector != "" && protector != name {
		return protector
	}
	index, _ := r.searchPrefixes(prefix)
	for ; index < len(r.prefixes) && bytes.HasPrefix(r.prefixes[index].prefix, prefix); index++ {
		if r.prefixes[index].contract != name {
			return r.prefixes[index].contract
		}
	}
	return ""
}

// sourceReadSteps is the charge for reading a source, whose size is not known beforehand.
const sourceReadSteps = script.MaxSourceBytes / 4

// Inspect executes a transaction with an Inspection. An error is from load.
func (t *Transaction) Inspect(env *Environment, load LoadFunc) (_ *wire.Result, err error) {
	value := &wire.Value{Exists: true, Data: env.Registry.encodedManifest}
	if env.UsedSteps = 0; len(t.Inspection.SourceDigest) > 0 {
		if env.Steps < sourceReadSteps {
			return buildStepShortage(), nil
		}
		env.UsedSteps = sourceReadSteps
		value.Data, value.Exists, err = load(buildSourceKey(t.Inspection.SourceDigest))
	} else if env.Rules.ReportsLogTime {
		// Concatenated encodings decode as one message.
		value.Data = wire.AppendEncoded(slices.Clip(value.Data), &wire.ContractManifest{
			LogTimeNs: env.TimestampNs + env.LogTimeOffsetNs, RemovedMembers: env.RemovedMembers, AddedMembers: env.AddedMembers,
		})
	}
	return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{value}}, err
}

// EstimateSourceSteps returns the steps that an approval or an inspection usually needs for a source, and otherwise zero.
func (t *Transaction) EstimateSourceSteps() int {
	const approvalStepsPerByte = 12
	if t.Approval == nil && len(t.Inspection.GetSourceDigest()) == 0 {
		return 0
	}
	// Orderers see the estimate, so it must not show the exact size.
	return 1 << bits.Len(uint(sourceReadSteps+approvalStepsPerByte*len(t.Approval.GetSource())-1))
}

// NewUnusedSourceFilter returns a function that reports whether a system key is that of a source
// which the manifest in load has neither installed nor pending.
func NewUnusedSourceFilter(load LoadFunc) (isUnusedSource func(key []byte) bool, _ error) {
	var manifest wire.ContractManifest
	encoded, _, err := load([]byte{manifestTag})
	if err = errors.Join(err, manifest.UnmarshalVT(encoded)); err != nil {
		return nil, fmt.Errorf("load the contract manifest: %w", err)
	}
	isUsed := map[string]bool{}
	for _, entry := range manifest.Contracts {
		isUsed[string(getInstalledDigest(entry))] = true
		for _, approval := range entry.Approvals {
			isUsed[string(approval.SourceDigest)] = true
		}
	}
	return func(key []byte) bool {
		return len(key) == 1+sha256.Size && key[0] == sourceTag && !isUsed[string(key[1:])]
	}, nil
}
