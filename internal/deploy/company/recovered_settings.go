package company

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// An unfinished update may have changed a setting at too few nodes to outvote a faulty one. A recovery then takes the
// value that neither deletes data nor extends trust.

// adoptRefusedKey gives source the last refused key among files.
func (d *Directory) adoptRefusedKey(source *wire.NodeConfig, files []configFile) {
	retiredKeys := d.copyOwnManifest(source).RetiredKeys
	findRetiredKey := func(key []byte) int {
		return slices.IndexFunc(retiredKeys, func(retired *wire.RetiredKey) bool { return bytes.Equal(retired.Key, key) })
	}
	for _, file := range files {
		if key := file.Directory.LastRefusedKey; findRetiredKey(key) > findRetiredKey(source.Directory.LastRefusedKey) {
			source.Directory.LastRefusedKey = key
		}
	}
}

// maxAdoptedRevocationCount keeps a faulty node from exhausting the generations of the operator certificates.
const maxAdoptedRevocationCount = 16

// adoptOperatorRevocations gives manifest the last generation of the operator certificates among itself, files and the
// directory, whose last revocation may be in no update yet.
func (d *Directory) adoptOperatorRevocations(manifest *wire.Company, files []configFile) {
	findGeneration := func(manifest *wire.Company) uint32 {
		return ledger.FindCertificateGeneration(manifest.CertificateGenerations, ledger.OperatorCertificateID)
	}
	known := max(findGeneration(manifest), d.getOperatorGeneration())
	generation := known
	for _, file := range files {
		generation = max(generation, min(findGeneration(d.copyOwnManifest(file.NodeConfig)), known+maxAdoptedRevocationCount))
	}
	if generation > known {
		d.warnings = append(d.warnings, `an unfinished update has revoked the operator certificates; issue new ones with "cordon operator issue"`)
	}
	if generation > findGeneration(manifest) {
		setCertificateGeneration(manifest, ledger.OperatorCertificateID, generation)
	}
}

// adoptRetentions gives source the longest log retention of each collection among itself and the files with a later revision or a lost update.
func (d *Directory) adoptRetentions(source *wire.NodeConfig, files []configFile) {
	isChanged := false
	for _, file := range files {
		for _, later := range file.Directory.LogRetentions {
			if file.Revision <= source.Revision && d.state.LaterRevisions[file.Node] == 0 {
				break
			}
			retentions := &source.Directory.LogRetentions
			index := slices.IndexFunc(*retentions, func(held *wire.LogRetention) bool { return held.Collection == later.GetCollection() })
			if index < 0 {
				index, *retentions = len(*retentions), append(*retentions, &wire.LogRetention{Collection: later.GetCollection()})
			}
			held := (*retentions)[index]
			// Zero means for ever in both fields.
			if held.Seconds > 0 && later.GetSeconds() > 0 {
				held.Seconds = max(held.Seconds, later.Seconds)
			} else {
				held.Seconds = 0
			}
			held.ShortestSeconds = min(cmp.Or(held.ShortestSeconds, later.GetShortestSeconds()), cmp.Or(later.GetShortestSeconds(), held.ShortestSeconds))
			isChanged = isChanged || held.Seconds != later.GetSeconds()
		}
	}
	if isChanged {
		d.warnings = append(d.warnings, fmt.Sprintf("an update after revision %d has a shorter log retention, which the orderers "+
			`never agreed on; to keep it, repeat "cordon collection retain --log"`, source.Revision))
	}
}

// adoptReleaseKeys gives source each cluster's latest release key among files, with its share keys. One node suffices,
// because the company's authority has certified both. One orderer also suffices to make the cluster use them.
func (d *Directory) adoptReleaseKeys(source *wire.NodeConfig, files []configFile) {
	for _, file := range files {
		directory, err := ledger.NewDirectory(file.Directory, d.env.Suite)
		if err != nil {
			continue
		}
		for _, certificate := range file.Directory.ReleaseKeys {
			cluster := ledger.ClusterID{Company: d.company.GetID(), Shard: int(certificate.Shard)}
			key, err := directory.GetReleaseVerifier(cluster)
			keys := ledger.FindEncodedClusterKeys(source.Directory, cluster)
			if err == nil && keys != nil && key.Generation > keys.ShareGeneration && len(key.ShareKeys) > 0 && bytes.Equal(key.Certificate, wire.Encode(certificate)) {
				keys.ShareGeneration, keys.ShareKeys = key.Generation, key.ShareKeys
				source.Directory.ReleaseKeys = ledger.ReplaceReleaseKey(source.Directory.ReleaseKeys, certificate)
			}
		}
	}
}
