package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// protocolNames has the ALPN names of the wire versions, descending from wire.CurrentVersion.
// An acceptor selects the first of its own that the dialer offers.
var protocolNames = func() (names []string) {
	for version := wire.CurrentVersion; version >= wire.OldestVersion; version-- {
		names = append(names, formatProtocolName(version))
	}
	return names
}()

func formatProtocolName(version wire.ProtocolVersion) string {
	return fmt.Sprintf("cordon/%d", version)
}

// alertNoApplicationProtocol is the TLS alert of an acceptor that supports none of the offered names.
const alertNoApplicationProtocol tls.AlertError = 120

func (s *session) getWireVersion() wire.ProtocolVersion {
	return decodeWireVersion(s.tls.ConnectionState().NegotiatedProtocol)
}

func decodeWireVersion(protocolName string) wire.ProtocolVersion {
	if index := slices.Index(protocolNames, protocolName); index >= 0 {
		return wire.CurrentVersion - wire.ProtocolVersion(index)
	}
	return wire.OldestVersion
}

// checkWireVersion refuses a node of the own company whose program does not know the format that the company has approved.
// Such an executor would fetch records of that format, and then discard its store as corrupt.
func (a *authenticator) checkWireVersion(peer ledger.NodeID, version wire.ProtocolVersion) error {
	if a.self.Role() == ledger.RoleClient || peer.Role() == ledger.RoleClient || peer.Cluster().Company != a.self.Cluster().Company {
		return nil
	}
	if format := a.directory.GetApprovedFormat(); version < format.GetWireVersion() {
		return fmt.Errorf("%s runs a program that is too old for the approved format %d; see docs/upgrade.md", a.directory.FormatNodeName(peer), format)
	}
	return nil
}

// explainVersionError adds the cause to the error of a handshake with a peer that shares no wire version.
func explainVersionError(err error) error {
	// Package tls does not export the type of a received alert.
	if remote, found := errors.AsType[*net.OpError](err); found && remote.Err.Error() == alertNoApplicationProtocol.Error() {
		return fmt.Errorf("%w: the peer runs a release before v0.4.0, or one that no longer supports this program; see docs/upgrade.md", err)
	}
	return err
}
