package ledger

import (
	"fmt"
	"slices"
)

// Format selects the encodings and the execution rules of a block. A collection starts in its descriptor's format.
// Only a key rotation raises the format, so all blocks of a key epoch have the same one.
type Format uint32

// The formats that this program reads. It creates collections and key epochs only in CurrentFormat.
const (
	Format1       Format = 1
	Format2       Format = 2
	Format3       Format = 3
	CurrentFormat        = Format2
)

// Encode returns the value of a format_version field. Format 1 predates that field, so its value is zero.
func (f Format) Encode() uint32 {
	if f == Format1 {
		return 0
	}
	return uint32(f)
}

// DecodeFormat is the inverse of Format.Encode.
func DecodeFormat(version uint32) Format { return max(Format(version), Format1) }

func checkFormatVersion(version uint32) error {
	if format := DecodeFormat(version); format > CurrentFormat || format.Encode() != version {
		return fmt.Errorf("format version %d is unknown to this program, whose newest is %d", version, CurrentFormat)
	}
	return nil
}

// GetFormat returns the format of the block.
func (h *Header) GetFormat() Format { return DecodeFormat(h.FormatVersion) }

// GetFormat returns the format of the key epoch that a key rotation starts.
func (c *Change) GetFormat() Format { return DecodeFormat(c.FormatVersion) }

// IsFormatApproved reports whether the collection started in CurrentFormat, or the directory's company has approved a
// key rotation to it.
func (c *Collection) IsFormatApproved() bool {
	return c.Format == CurrentFormat ||
		slices.ContainsFunc(c.Approvals, func(approval *Approval) bool { return approval.GetFormat() == CurrentFormat })
}
