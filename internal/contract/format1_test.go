package contract

import "testing"

// v0.1.0 accepted each of these encodings, although protowire rejects their framing.
func TestFormat1IgnoresLaterApprovalFieldsAfterIrregularFraming(t *testing.T) {
	// Field 3 of this approval is a string, and not the boolean of format 2.
	const key, approval = "\x0a\x01k", "\x0a\x01c\x1a\x01x"
	for name, encoded := range map[string]string{
		"mismatched group":            key + "\x4b\x3c\x1a\x06" + approval,
		"nested mismatched group":     key + "\x1a\x08\x4b\x3c" + approval,
		"field number above 32 bits":  key + "\x9a\x80\x80\x80\x80\x01\x06" + approval,
		"length varint above 64 bits": key + "\x1a\x86\x80\x80\x80\x80\x80\x80\x80\x80\x02" + approval,
	} {
		if parsed, err := ParseFormat1([]byte(encoded)); err != nil || parsed.Approval.GetContract() != "c" {
			t.Errorf("%s: got the error %v, expected an approval of contract c", name, err)
		}
	}
}
