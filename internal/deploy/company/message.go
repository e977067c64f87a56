package company

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// paddingUnitBytes hides how many collections two companies share, up to about a hundred at 4 shards.
const paddingUnitBytes = 256 << 10

// The rounds, as they appear in file names.
const (
	proposalRound  = "proposal"
	signatureRound = "signatures"
	keyRound       = "keys"
)

// message is a file from one company to another. Its plaintext is a JSON object by collection name.
type message struct {
	FormatVersion int    `json:"format_version"`
	Encapsulation []byte `json:"encapsulation"`
	Ciphertext    []byte `json:"ciphertext"`
	Signature     []byte `json:"signature"`
}

// formatMessageName is unambiguous because a company name has no dot.
func formatMessageName(round, sender, recipient string) string {
	return fmt.Sprintf("%s.to.%s.%s.json", sender, recipient, round)
}

// buildContext binds a message's key and signature to its consortium, round, sender and recipient.
func (d *Directory) buildContext(messageName string) []byte {
	format := ledger.Format1
	if strings.HasSuffix(messageName, "."+keyRound+".json") {
		// A program approves a key for its own format, so the approvals of two formats would never match.
		format = ledger.Format2
	}
	return d.buildContextForFormat(messageName, format)
}

func (d *Directory) buildContextForFormat(messageName string, format ledger.Format) []byte {
	return fmt.Appendf(nil, "cordon v%d provisioning %x %s\x00", format, d.company.Parameters.ConsortiumID, messageName)
}

// isFormat1Message reports whether path holds a message that sender signed as v0.1.0 does.
func (d *Directory) isFormat1Message(path string, sender Manifest) bool {
	var m message
	return readJSON(path, &m, &m.FormatVersion) == nil &&
		d.isSignedBy(sender.Company, frameMessage(d.buildContextForFormat(filepath.Base(path), ledger.Format1), m), m.Signature)
}

// frameMessage returns the signed bytes. The encapsulation has a fixed size, which OpenSession enforces.
func frameMessage(context []byte, m message) []byte {
	return ledger.FrameMessage("provisioning-message", slices.Concat(context, m.Encapsulation, m.Ciphertext))
}

// isInAgreement reports whether peer gets the messages of the current agreement. At the founding
// even a peer without a pending collection does, so that the file names do not show the partners.
func (d *Directory) isInAgreement(peer string) bool {
	return len(d.listPending(peer)) > 0 || !d.isFounded()
}

// sendOffers writes to each peer the offers of the pending collections that it belongs to.
func (d *Directory) sendOffers(exchangeDirectory string) error {
	if err := os.MkdirAll(exchangeDirectory, 0o755); err != nil {
		return err
	}
	for _, peer := range d.listPeerNames() {
		if !d.isInAgreement(peer) {
			continue
		}
		offers := map[string]offer{}
		for _, collection := range d.listPending(peer) {
			offers[collection.Name] = d.state.Collections[collection.Name].Offer
		}
		if err := d.writeMessage(exchangeDirectory, proposalRound, peer, offers); err != nil {
			return err
		}
	}
	return d.writeOwnOffers(exchangeDirectory)
}

// getManifest returns the manifest of this company or of a peer.
func (d *Directory) getManifest(name string) Manifest {
	if name == d.getName() {
		return d.state.Manifest
	}
	return d.state.Peers[name]
}

// sendSignatures writes to each peer this company's signatures on all collections that they share, since the peer may
// not have accepted one that this company has. If isResend, a peer whose signatures are in exchangeDirectory gets them too.
func (d *Directory) sendSignatures(exchangeDirectory string, isResend bool) error {
	recipients := slices.DeleteFunc(d.listPeerNames(), func(peer string) bool {
		path := filepath.Join(exchangeDirectory, formatMessageName(signatureRound, peer, d.getName()))
		return !d.isInAgreement(peer) && (!isResend || durable.IsAbsent(path))
	})
	if len(recipients) == 0 && len(d.listPending(d.getName())) == 0 {
		return fmt.Errorf("%w; to resend the signatures to a peer, put its signature file in %s", ErrAccepted, exchangeDirectory)
	}
	if err := os.MkdirAll(exchangeDirectory, 0o755); err != nil {
		return err
	}
	for _, peer := range recipients {
		signatures := map[string][]byte{}
		for _, collection := range d.state.Spec.ListCollections(peer) {
			if !collection.HasMember(d.getName()) {
				continue
			}
			descriptor := d.state.Collections[collection.Name].Agreement.Descriptor
			signature, err := d.signAsAuthority(d.company.Parameters.FrameDescriptor(descriptor.EncodedDescriptor))
			if err != nil {
				return err
			}
			signatures[collection.Name] = signature
		}
		if err := d.writeMessage(exchangeDirectory, signatureRound, peer, signatures); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) writeMessage(exchangeDirectory, round, peer string, entries any) error {
	name := formatMessageName(round, d.getName(), peer)
	m, err := d.buildMessage(name, peer, entries)
	if err != nil {
		return err
	}
	return writeJSON(filepath.Join(exchangeDirectory, name), m, 0o644)
}

func (d *Directory) buildMessage(name, peer string, entries any) (m message, _ error) {
	plaintext, err := json.Marshal(entries)
	if err != nil {
		return m, err
	}
	plaintext = append(plaintext, bytes.Repeat([]byte(" "), paddingUnitBytes-len(plaintext)%paddingUnitBytes)...)
	context := d.buildContext(name)
	session, err := seal.NewSession(d.env.Random, d.getManifest(peer).MessageEncryptionKey, context)
	if err != nil {
		return m, fmt.Errorf("encrypt to %q: %w", peer, err)
	}
	m = message{FormatVersion: formatVersion, Encapsulation: session.GetEncapsulation(), Ciphertext: session.SealRequest(0, plaintext, nil)}
	m.Signature, err = d.signAsAuthority(frameMessage(context, m))
	return m, err
}

// flushMessages moves the state's unwritten messages to exchangeDirectory, unless that is empty.
func (d *Directory) flushMessages(exchangeDirectory string) error {
	if len(d.state.UnwrittenMessages) == 0 || exchangeDirectory == "" {
		return nil
	}
	err := os.MkdirAll(exchangeDirectory, 0o755)
	for name, m := range d.state.UnwrittenMessages {
		err = errors.Join(err, writeJSON(filepath.Join(exchangeDirectory, name), m, 0o644))
	}
	if err != nil {
		return fmt.Errorf("the keys are approved, but their messages are not written; repeat this command: %w", err)
	}
	d.state.UnwrittenMessages = nil
	return d.saveState()
}

// receiveRound returns the entries of every peer, by peer and collection name. A peer
// must have sent the pending collections that this company shares with it, and proposed no others.
func receiveRound[Entry any](d *Directory, exchangeDirectory, round string) (map[string]map[string]Entry, error) {
	entriesByPeer := map[string]map[string]Entry{}
	for _, peer := range d.listPeerNames() {
		shared := d.listPending(peer)
		if len(shared) == 0 {
			continue
		}
		path := filepath.Join(exchangeDirectory, formatMessageName(round, peer, d.getName()))
		var entries map[string]Entry
		switch err := d.readMessage(path, peer, &entries); {
		case errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s is missing; wait for it from %q", path, peer)
		case err != nil:
			return nil, err
		}
		for _, collection := range shared {
			if _, found := entries[collection.Name]; !found && round == signatureRound {
				return nil, fmt.Errorf("%s has no signature on collection %q; wait for a new file from %q", path, collection.Name, peer)
			} else if !found {
				return nil, fmt.Errorf("%q does not have collection %q; agree on its name and members, and propose again", peer, collection.Name)
			}
		}
		if round == proposalRound && len(entries) > len(shared) {
			return nil, fmt.Errorf("%q has %d collections with this company, expected %d; agree on them, and propose again", peer, len(entries), len(shared))
		}
		entriesByPeer[peer] = entries
	}
	return entriesByPeer, nil
}

func (d *Directory) readMessage(path, sender string, entries any) error {
	var m message
	if err := readJSON(path, &m, &m.FormatVersion); err != nil {
		return err
	}
	context := d.buildContext(filepath.Base(path))
	if !d.isSignedBy(d.getManifest(sender).Company, frameMessage(context, m), m.Signature) {
		return fmt.Errorf("%s was altered, renamed, or not signed by %q with this version of the program", path, sender)
	}
	plaintext, err := decryptMessage(m, d.state.MessageSecret, context)
	if err != nil && d.state.BackupMessageSecret != nil && !strings.HasSuffix(path, "."+keyRound+".json") {
		plaintext, err = decryptMessage(m, d.state.BackupMessageSecret, context)
	}
	if err != nil {
		return fmt.Errorf("%s is from an earlier agreement, or %q lacks this company's latest manifest; send it that, and wait for a new file", path, sender)
	}
	if json.Unmarshal(plaintext, entries) != nil {
		return fmt.Errorf("%s has malformed content", path)
	}
	return nil
}

func decryptMessage(m message, secret, context []byte) ([]byte, error) {
	key, err := seal.NewCollectionKey(secret)
	if err != nil {
		return nil, err
	}
	session, err := key.OpenSession(m.Encapsulation, context)
	if err != nil {
		return nil, err
	}
	return session.OpenRequest(0, m.Ciphertext, nil)
}
