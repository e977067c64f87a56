package transport

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// revocationNotices holds an orderer's CertificateRevocations until its configuration lists their fingerprints.
type revocationNotices struct {
	// path is beside the data directory, or empty.
	path   string
	stored wire.RevocationFile
}

var errNoticeSignature = errors.New("certificate revocation has an invalid signature")

func frameCertificateRevocation(fingerprints []byte) []byte {
	return ledger.FrameMessage("certificate-revocation", fingerprints)
}

// SignCertificateRevocation signs concatenated fingerprints with a company's authority key.
func SignCertificateRevocation(authority crypto.Signer, fingerprints []byte) *wire.CertificateRevocation {
	return &wire.CertificateRevocation{Fingerprints: fingerprints, Signature: authority.Sign(frameCertificateRevocation(fingerprints))}
}

// loadRevocationNotices tolerates a damaged file, since the company's other orderers send the notices again.
func (n *Network) loadRevocationNotices(dataDirectory string) {
	if dataDirectory == "" || n.self.Role() != ledger.RoleOrderer {
		return
	}
	n.notices.path = filepath.Clean(dataDirectory) + ".revocations"
	var stored wire.RevocationFile
	content, err := os.ReadFile(n.notices.path)
	if err == nil {
		err = stored.UnmarshalVT(content)
	}
	for _, notice := range stored.CertificateRevocations {
		_, noticeErr := n.addRevocationNotice(notice)
		// The notices of a retired key name only certificates of its retired CA.
		if !errors.Is(noticeErr, errNoticeSignature) || n.directory.FindCompany(n.self.Cluster().Company).FirstTrustedEpoch == 0 {
			err = errors.Join(err, noticeErr)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Error("ignoring revocations of client certificates", "path", n.notices.path, "cause", err)
	}
}

// addRevocationNotice verifies notice only if it has a new fingerprint.
func (n *Network) addRevocationNotice(notice *wire.CertificateRevocation) (isNew bool, _ error) {
	fingerprints, err := ParseFingerprints(notice.GetFingerprints())
	maps.DeleteFunc(fingerprints, func(fingerprint Fingerprint, _ bool) bool { return n.revokedClients[fingerprint] })
	if len(fingerprints) == 0 {
		return false, err
	}
	if company := n.directory.FindCompany(n.self.Cluster().Company); !company.VerifyFromEpoch(company.FirstTrustedEpoch, frameCertificateRevocation(notice.Fingerprints), notice.Signature) {
		return false, errNoticeSignature
	}
	maps.Copy(n.revokedClients, fingerprints)
	n.notices.stored.CertificateRevocations = append(n.notices.stored.CertificateRevocations, proto.CloneOf(notice))
	return true, nil
}

func (n *Network) isOwnOrdererLink(l *link) bool {
	return n.self.Role() == ledger.RoleOrderer && l.peer.Role() == ledger.RoleOrderer && !n.isBetweenCompanies(l)
}

// handleRevocationNotice takes a notice from a client, which gets an acknowledgment, or from another orderer of the company.
func (n *Network) handleRevocationNotice(c *connection, notice *wire.CertificateRevocation) {
	isNew, err := n.addRevocationNotice(notice)
	if errors.Is(err, errNoticeSignature) && n.isOwnOrdererLink(c.link) {
		return // During a rotation, two honest orderers trust different keys. The sender repeats its notices at each connection.
	} else if err != nil {
		n.rejectInput(c, err)
		return
	}
	if isNew {
		n.saveRevocationNotices()
		for _, l := range n.links {
			if n.isOwnOrdererLink(l) {
				n.sendRevocationNotices(l, notice)
			} else if l.peer.Role() == ledger.RoleClient && l.connection != nil {
				l.isRevoked = n.isRejectedClient(l.connection.tls.ConnectionState().PeerCertificates[0])
			}
		}
	}
	if c.link.peer.Role() == ledger.RoleClient {
		n.sendRevocationNotices(c.link, &wire.CertificateRevocation{})
	}
}

func (n *Network) saveRevocationNotices() {
	if path := n.notices.path; path != "" {
		err := durable.ReplaceFile(path, wire.Encode(&n.notices.stored), 0o600)
		if err := errors.Join(err, durable.SyncPath(filepath.Dir(path))); err != nil {
			n.logger.Error("storing the revocations of client certificates failed", "cause", err)
		}
	}
}

// sendRevocationNotices bypasses Send, which requires a collection between nodes.
func (n *Network) sendRevocationNotices(l *link, notices ...*wire.CertificateRevocation) {
	for _, notice := range notices {
		message := &wire.Message{Body: &wire.Message_CertificateRevocation{CertificateRevocation: notice}}
		if frame, err := encodeFrame(message, ledger.MaxMessageBytes); err == nil {
			n.queueFrame(l, 0, message, frame)
		}
	}
}
