package company

import (
	"cmp"
	"fmt"
	"io"
	"maps"
)

// A node whose last revision is older than the last maxRevisionTagCount cannot tell which copy of the directory has issued it.
const maxRevisionTagCount, revisionTagBytes = 256, 12

// addRevisionTag gives the current revision a new tag, which the nodes' certificates then carry. Every update
// of that revision must have a certificate, since a node with one of version 0.3.0 takes a tag of its revision for another copy's.
func (d *Directory) addRevisionTag() error {
	tag, tags := make([]byte, revisionTagBytes), map[uint64][]byte{}
	if _, err := io.ReadFull(d.env.Random, tag); err != nil {
		return fmt.Errorf("generate the tag of revision %d: %w", d.state.Revision, err)
	}
	maps.Copy(tags, d.state.RevisionTags)
	// The certificates of a skipped revision then count as another copy's.
	for _, skipped := range d.state.LaterRevisions {
		if tags[skipped] == nil {
			tags[skipped] = tag
		}
	}
	maps.DeleteFunc(tags, func(revision uint64, _ []byte) bool { return revision+maxRevisionTagCount <= d.state.Revision })
	tags[d.state.Revision], d.state.RevisionTags, d.company.TLSAuthority.RevisionTag = tag, tags, tag
	return nil
}

// adoptCertificateLifetime takes the lifetime of the latest certificate in files that the directory does not know, and
// the shortest among equally late ones. One node suffices, because the company's authority has signed it.
func (d *Directory) adoptCertificateLifetime(files []configFile, agreedRevision uint64) {
	authority, latestRevision := d.company.TLSAuthority, d.state.Revision
	for _, file := range files {
		revision, lifetime, isValid := authority.DescribeNodeCertificate(file.Tls.GetCertificate())
		// A certificate of version 0.3.0 names no revision.
		revision = cmp.Or(revision, min(file.Revision, agreedRevision))
		if isValid && revision > d.state.Revision && (revision > latestRevision || revision == latestRevision && lifetime < authority.Lifetime) {
			latestRevision, d.state.CertificateLifetime, authority.Lifetime = revision, lifetime, lifetime
		}
	}
}
