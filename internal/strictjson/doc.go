// Package strictjson decodes the JSON documents that users write. A document is used exactly as given, or rejected:
// field names match exactly, and an unknown, repeated or null field is an error. No error quotes a value.
package strictjson
