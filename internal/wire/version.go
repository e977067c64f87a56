package wire

// ProtocolVersion selects the messages that a connection carries. Its two ends use the highest that both support.
// Each version has the number of the newest format that its programs know.
type ProtocolVersion uint8

// The versions that this program supports.
const (
	// Version2 is that of v0.2.0, which reports an unknown message as misbehavior.
	Version2 ProtocolVersion = 2
	// Version3 is that of v0.3.0, which reports an unknown message, or an approval of format 4, as misbehavior.
	Version3 ProtocolVersion = 3
	// Version4 is that of v0.4.0, which reports an unknown message, or an approval of format 5, as misbehavior.
	Version4       ProtocolVersion = 4
	Version5       ProtocolVersion = 5
	OldestVersion                  = Version2
	CurrentVersion                 = Version5
)
