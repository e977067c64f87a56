package ledger

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// Format selects the encodings and the Rules of a block. A collection starts in its descriptor's format. It leaves
// format 1 at a key rotation, and every later format at a format change, which keeps the key.
type Format uint32

// The formats that this program reads. It creates collections in CurrentFormat if all members support that.
const (
	Format1       Format = 1
	Format2       Format = 2
	Format3       Format = 3
	Format4       Format = 4
	Format5       Format = 5
	CurrentFormat        = Format(wire.CurrentVersion)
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

// SetDescriptorFormat makes descriptor start its collection in format. A released client refuses a profile with a format that
// it does not know, so each field states at most the newest format of the first release that reads it.
func SetDescriptorFormat(descriptor *wire.Descriptor, format Format) {
	descriptor.FormatVersion, descriptor.LaterFormatVersion = min(format, Format3).Encode(), min(format, Format4).EncodeIfAbove3()
	if descriptor.LatestFormatVersion = 0; format > Format4 {
		descriptor.LatestFormatVersion = format.Encode()
	}
}

// DecodeDescriptorFormat is the inverse of SetDescriptorFormat.
func DecodeDescriptorFormat(descriptor *wire.Descriptor) Format {
	format := DecodeFormat(descriptor.FormatVersion)
	if format == Format3 {
		format = max(format, Format(descriptor.LaterFormatVersion))
	}
	if format == Format4 {
		format = max(format, Format(descriptor.LatestFormatVersion))
	}
	return format
}

// EncodeIfAbove3 returns the value of a field that v0.3.0 does not know, and that is therefore zero for its formats.
func (f Format) EncodeIfAbove3() uint32 {
	if f <= Format3 {
		return 0
	}
	return f.Encode()
}

// GetWireVersion returns the first supported wire version whose programs know the format.
func (f Format) GetWireVersion() wire.ProtocolVersion {
	return max(wire.ProtocolVersion(min(f, CurrentFormat)), wire.OldestVersion)
}

// GetFormat returns the format of the block.
func (h *Header) GetFormat() Format { return DecodeFormat(h.FormatVersion) }

// HasEarlierOutcomes reports whether an outcome from before the collection's change to format 3 may be unexpired.
func (h *Header) HasEarlierOutcomes() bool {
	const maxAgeSeconds = uint64((OutcomeRetention + MaxLogTimeStep) / time.Second)
	return h.FormatStartLogSeconds != 0 && h.GetLogSeconds() <= h.FormatStartLogSeconds+maxAgeSeconds
}

// deriveFormatStart returns the FormatStartLogSeconds of a child of parent. change may be nil.
// Only the change to format 3 sets it, because later formats store their outcomes in the same way.
func deriveFormatStart(fields *wire.Header, parent *Header, change *Change) uint64 {
	if change != nil && (change.GetFormat() == Format3 || change.isInRestart) && parent.GetFormat() < Format3 {
		return uint64((fields.TimestampNs + fields.LogTimeOffsetNs) / int64(time.Second))
	}
	return parent.FormatStartLogSeconds
}

// NewFormatChange returns the change that takes collection from the previous format to format, which is at least 3.
func NewFormatChange(collection CollectionID, format Format) *wire.Change {
	return &wire.Change{Collection: uint64(collection), FormatVersion: format.Encode()}
}

// IsFormatChange reports whether c, which may be nil, only raises the format.
func (c *Change) IsFormatChange() bool {
	return c != nil && c.GetFormat() > Format2 && c.membership == nil && c.retention == nil && c.addition == nil && c.splitEvidence == nil && c.authority == nil
}

// GetFormat returns the format that the collection has at least, once its log has the change.
func (c *Change) GetFormat() Format { return DecodeFormat(c.FormatVersion) }

// GetApprovedFormat returns the format in which the directory's company started the collection, or the highest one that it has approved.
func (c *Collection) GetApprovedFormat() Format {
	format := c.Format
	if c.JoinBlock != nil {
		format = c.JoinBlock.GetFormat()
	}
	for _, approval := range c.Approvals {
		format = max(format, approval.GetFormat())
	}
	return format
}

// GetApprovedFormat returns the highest format that the directory's company has approved for any collection.
func (d *Directory) GetApprovedFormat() (format Format) {
	for _, collection := range d.Collections {
		format = max(format, collection.GetApprovedFormat())
	}
	return format
}

// IsFormatApproved reports whether the collection needs no approval of the directory's company to leave format 1.
func (c *Collection) IsFormatApproved() bool { return c.GetApprovedFormat() >= Format2 }
