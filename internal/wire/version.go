package wire

// ProtocolVersion selects the messages that a connection carries. Its two ends use the highest that both support.
// Each version has the number of the newest format that its programs know.
type ProtocolVersion uint8

// The versions that this program supports.
const (
	// Version4 is that of v0.4.0, which reports an unknown message, or an approval of format 5, as misbehavior.
	Version4       ProtocolVersion = 4
	Version5       ProtocolVersion = 5
	OldestVersion                  = Version4
	CurrentVersion                 = Version5
)
