package clientjson

import (
	"time"
	"unicode/utf8"

	"pinegate.example/cordon/client"
)

// Value is the JSON form of a client.Value.
type Value struct {
	Exists bool `json:"exists"`
	// Text is set for UTF-8 data, and Binary otherwise.
	Text     *string `json:"value,omitempty"`
	Binary   []byte  `json:"value_base64,omitempty"`
	Position uint64  `json:"position"`
	IsPurged bool    `json:"purged,omitempty"`
}

func convertValues(values []client.Value) []Value {
	converted := make([]Value, len(values))
	for index, value := range values {
		converted[index] = convertValue(value)
	}
	return converted
}

func convertValue(value client.Value) Value {
	converted := Value{Exists: value.Exists, Position: value.Position, IsPurged: value.IsPurged}
	if !utf8.Valid(value.Data) {
		converted.Binary = value.Data
	} else if value.Exists {
		converted.Text = new(string(value.Data))
	}
	return converted
}

// Snapshot holds records as of Position.
type Snapshot struct {
	Collection string  `json:"collection"`
	Position   uint64  `json:"position"`
	Values     []Value `json:"values"`
}

// ConvertSnapshot returns the JSON form of a snapshot of collection.
func ConvertSnapshot(collection string, snapshot *client.Snapshot) Snapshot {
	return Snapshot{collection, snapshot.Position, convertValues(snapshot.Values)}
}

// Record is a key and its value.
type Record struct {
	// Key is set if it is UTF-8, and BinaryKey otherwise.
	Key       string `json:"key,omitempty"`
	BinaryKey []byte `json:"key_base64,omitempty"`
	Value
}

// ConvertRecord returns the JSON form of record.
func ConvertRecord(record client.Record) Record {
	if !utf8.ValidString(record.Key) {
		return Record{BinaryKey: []byte(record.Key), Value: convertValue(record.Value)}
	}
	return Record{Key: record.Key, Value: convertValue(record.Value)}
}

// Origin identifies a transaction and its author. It is empty for a genesis record.
type Origin struct {
	ID      string    `json:"id,omitempty"`
	Time    time.Time `json:"time,omitzero"`
	Company string    `json:"company,omitempty"`
	Client  string    `json:"client,omitempty"`
	Roles   string    `json:"roles,omitempty"`
}

// Version is one write or delete of a record.
type Version struct {
	Origin
	Value
}

// ConvertVersion returns the JSON form of version.
func ConvertVersion(version client.Version) Version {
	return Version{Origin{version.ID.String(), version.Time, version.Author.Company, version.Author.Client, version.Author.Roles}, convertValue(version.Value)}
}

// Change is what one applied transaction did.
type Change struct {
	Origin
	Position uint64         `json:"position"`
	Writes   []Record       `json:"writes,omitempty"`
	Events   []client.Event `json:"events,omitempty"`
}

// ConvertChange returns the JSON form of change.
func ConvertChange(change client.Change) Change {
	converted := Change{
		Origin: Origin{change.ID.String(), change.Time, change.Author.Company, change.Author.Client, change.Author.Roles}, Position: change.ID.Position, Events: change.Events,
	}
	for _, write := range change.Writes {
		converted.Writes = append(converted.Writes, ConvertRecord(write))
	}
	return converted
}
