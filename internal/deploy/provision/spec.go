package provision

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/ledger"
)

// Limits of a Spec, besides those of package ledger.
const (
	MaxCompanyNameBytes    = 32
	MaxCollectionNameBytes = 512
	MaxCollectionCount     = 4096
	MinCheckpointBytes     = ledger.MaxBlocksPerCheckpoint
	MaxCheckpointBytes     = 1 << 30
)

// Names appear in file names, node names and transaction IDs. Letter case is
// fixed because some file systems ignore it.
var (
	companyNamePattern    = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]*$`)
	collectionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_+-]*$`)
)

// Spec describes a consortium.
type Spec struct {
	ShardCount int
	// OrdererFaults, ExecutorFaults and FilterFaults are f, g and h. Zero means
	// that no fault is tolerated.
	OrdererFaults, ExecutorFaults, FilterFaults int
	// CheckpointBytes of zero means ledger.DefaultCheckpointBytes.
	CheckpointBytes uint64
	// Companies are the company names. Companies[i] has the ID i+1.
	Companies []string
	// Collections lists every collection; see AddPrivateCollections.
	Collections []Collection
}

// Collection names a set of companies.
type Collection struct {
	Name    string
	Members []string
	// IsAbandoned lets another collection have the same members, and keeps this one out of later descriptors.
	IsAbandoned bool `json:",omitempty"`
}

// HasMember reports whether the named company belongs to the collection.
func (c Collection) HasMember(company string) bool { return slices.Contains(c.Members, company) }

// IsEquivalent reports whether the collections differ only in the order of their members.
func (c Collection) IsEquivalent(other Collection) bool {
	return c.Name == other.Name && slices.Equal(slices.Sorted(slices.Values(c.Members)), slices.Sorted(slices.Values(other.Members)))
}

func (c Collection) isStrictSubsetOf(other Collection) bool {
	return len(c.Members) < len(other.Members) &&
		!slices.ContainsFunc(c.Members, func(member string) bool { return !other.HasMember(member) })
}

// SpecError is a mistake in a Spec.
type SpecError struct {
	// Path locates the mistake in a consortium file, by field names and list indexes.
	Path    []any
	Message string
}

// Error returns the message.
func (e *SpecError) Error() string { return e.Message }

func newSpecError(path []any, format string, arguments ...any) error {
	return &SpecError{Path: path, Message: fmt.Sprintf(format, arguments...)}
}

// AddPrivateCollections appends, for each company that has no collection of its
// own, one that is named after the company.
func (s *Spec) AddPrivateCollections() {
	for _, company := range s.Companies {
		isPrivate := func(c Collection) bool { return slices.Equal(c.Members, []string{company}) }
		if !slices.ContainsFunc(s.Collections, isPrivate) {
			s.Collections = append(s.Collections, Collection{Name: company, Members: []string{company}})
		}
	}
}

// GetCompanyID returns the ID of the named company, or zero.
func (s Spec) GetCompanyID(name string) ledger.CompanyID {
	return ledger.CompanyID(slices.Index(s.Companies, name) + 1)
}

// ListCollections returns the collections that the named company belongs to.
func (s Spec) ListCollections(company string) []Collection {
	return slices.DeleteFunc(slices.Clone(s.Collections), func(c Collection) bool { return !c.HasMember(company) })
}

// GetParameters returns the constants of the consortium with the given ID.
func (s Spec) GetParameters(consortiumID []byte) ledger.Parameters {
	parameters := ledger.Parameters{
		ConsortiumID:    consortiumID,
		ShardCount:      s.ShardCount,
		OrdererFaults:   s.OrdererFaults,
		ExecutorFaults:  s.ExecutorFaults,
		FilterFaults:    s.FilterFaults,
		CheckpointBytes: s.CheckpointBytes,
	}
	if s.CheckpointBytes == 0 {
		parameters.CheckpointBytes = ledger.DefaultCheckpointBytes
	}
	return parameters
}

// IsEquivalent reports whether the specs differ only in the order of their
// lists, and in whether the default checkpoint interval is explicit.
func (s Spec) IsEquivalent(other Spec) bool {
	return reflect.DeepEqual(s.normalize(), other.normalize())
}

func (s Spec) normalize() Spec {
	s.CheckpointBytes = s.GetParameters(nil).CheckpointBytes
	s.Companies = slices.Sorted(slices.Values(s.Companies))
	s.Collections = slices.SortedFunc(slices.Values(s.Collections), func(a, b Collection) int { return strings.Compare(a.Name, b.Name) })
	for index, collection := range s.Collections {
		s.Collections[index].Members = slices.Sorted(slices.Values(collection.Members))
	}
	return s
}

// Validate returns the first mistake as a *SpecError, or nil.
func (s Spec) Validate() error {
	if err := s.validateNumbers(); err != nil {
		return err
	}
	if err := s.validateCompanies(); err != nil {
		return err
	}
	return s.validateCollections()
}

func (s Spec) validateNumbers() error {
	for _, number := range []struct {
		field                   string
		value, minimum, maximum int
	}{
		{"shards", s.ShardCount, 1, ledger.MaxShardCount},
		{"orderer_faults", s.OrdererFaults, 0, ledger.MaxFaultBound},
		{"executor_faults", s.ExecutorFaults, 0, ledger.MaxFaultBound},
		{"filter_faults", s.FilterFaults, 0, ledger.MaxFaultBound},
	} {
		if number.value < number.minimum || number.value > number.maximum {
			return newSpecError([]any{number.field}, "%s is %d, expected %d to %d",
				number.field, number.value, number.minimum, number.maximum)
		}
	}
	if interval := s.GetParameters(nil).CheckpointBytes; interval < MinCheckpointBytes || interval > MaxCheckpointBytes {
		return newSpecError([]any{"checkpoint_bytes"}, "checkpoint_bytes is %d, expected %d to %d",
			interval, MinCheckpointBytes, MaxCheckpointBytes)
	}
	return nil
}

func (s Spec) validateCompanies() error {
	if len(s.Companies) < 1 || len(s.Companies) > ledger.MaxCompanyID {
		return newSpecError([]any{"companies"}, "companies has %d names, expected 1 to %d", len(s.Companies), ledger.MaxCompanyID)
	}
	for index, name := range s.Companies {
		path := []any{"companies", index}
		if len(name) > MaxCompanyNameBytes || !companyNamePattern.MatchString(name) {
			return newSpecError(path, `company name %q is invalid: expected a lowercase letter or digit, then those, "-" or "_", at most %d in all`,
				name, MaxCompanyNameBytes)
		}
		if slices.Index(s.Companies, name) < index {
			return newSpecError(path, "company %q is listed twice", name)
		}
	}
	return nil
}

func (s Spec) validateCollections() error {
	if len(s.Collections) > MaxCollectionCount {
		return newSpecError([]any{"collections"}, "there are %d collections, expected at most %d", len(s.Collections), MaxCollectionCount)
	}
	firstIndexByName, nameByMembers := map[string]int{}, map[string]string{}
	for index, collection := range s.Collections {
		if err := s.validateMembers(index); err != nil {
			return err
		}
		name := collection.Name
		if len(name) > MaxCollectionNameBytes || !collectionNamePattern.MatchString(name) {
			return newSpecError([]any{"collections", index, "name"},
				`collection name %q is invalid: expected a lowercase letter or digit, then those, "-", "_" or "+", at most %d in all`,
				name, MaxCollectionNameBytes)
		}
		members := strings.Join(slices.Sorted(slices.Values(collection.Members)), ", ")
		if other, isDuplicate := nameByMembers[members]; isDuplicate && !collection.IsAbandoned {
			return newSpecError([]any{"collections", index, "members"},
				"collections %q and %q have the same members (%s); a set of companies has at most one collection", other, name, members)
		}
		if firstIndex, isDuplicate := firstIndexByName[name]; isDuplicate {
			// The first of the two is reported, because the second may be an implied private collection.
			return newSpecError([]any{"collections", firstIndex, "name"}, "name %q is also that of the collection of %s", name, members)
		}
		if firstIndexByName[name] = index; !collection.IsAbandoned {
			nameByMembers[members] = name
		}
	}
	return nil
}

func (s Spec) validateMembers(collectionIndex int) error {
	members := s.Collections[collectionIndex].Members
	if len(members) == 0 {
		return newSpecError([]any{"collections", collectionIndex, "members"}, "collection %d has no members", collectionIndex+1)
	}
	for index, member := range members {
		path := []any{"collections", collectionIndex, "members", index}
		if s.GetCompanyID(member) == 0 {
			return newSpecError(path, "unknown member %q; the companies are %s", member, strings.Join(s.Companies, ", "))
		}
		if slices.Index(members, member) < index {
			return newSpecError(path, "member %q is listed twice", member)
		}
	}
	return nil
}
