package wire

// ProtocolVersion selects the messages that a connection carries. Its two ends use the highest that both support.
// A program supports its own version and that of the previous release.
type ProtocolVersion uint8

// The versions that this program supports.
const (
	// Version2 is that of v0.2.0, which reports an unknown message as misbehavior.
	Version2       ProtocolVersion = 2
	Version3       ProtocolVersion = 3
	CurrentVersion                 = Version3
)
