package confidentiality

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

// The sources of evidence beside a node's files, which are named by their paths.
const (
	sourceStore     = "store entries"
	sourceConfig    = "decoded configuration"
	sourceStatus    = "status"
	sourceMessages  = "messages"
	sourceDecrypted = "decrypted transactions"
)

// ciphertextSampleBytes is the size of the end of a ciphertext that is searched for.
const ciphertextSampleBytes = 16

// evidence is everything that one node holds, by source.
type evidence map[string][]byte

// collectEvidence stops every node, and returns their evidence by name.
func collectEvidence(t *testing.T, d *harness.Deployment) map[string]evidence {
	collected := map[string]evidence{}
	for _, n := range d.Nodes {
		status, err := d.FetchStatus(n)
		require.NoError(t, err)
		encoded, err := json.Marshal(status)
		require.NoError(t, err)
		collected[n.Name] = evidence{sourceStatus: encoded}
	}
	d.KillNodes(d.Nodes...)
	for _, n := range d.Nodes {
		e := collected[n.Name]
		require.NoError(t, fs.WalkDir(os.DirFS(n.Directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				e[path], err = os.ReadFile(filepath.Join(n.Directory, path))
				e[path] = bytes.TrimRight(e[path], "\x00")
			}
			return err
		}))
		nodeConfig, err := config.LoadNodeConfig(n.GetConfigPath())
		require.NoError(t, err)
		directory := require.Value(ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite()))
		// An executor decrypts with the help of its peers.
		peers := d.SelectNodes(func(other local.Node) bool {
			return other.ID.Cluster() == n.ID.Cluster() && other.ID.Role() == n.ID.Role()
		})
		e[sourceConfig], e[sourceDecrypted] = wire.Encode(nodeConfig), e.decryptTransactions(directory, newDecryptor(directory, peers))
		if n.ID.Role() != ledger.RoleFilter {
			e[sourceStore] = readStore(t, n)
		}
	}
	return collected
}

// readStore returns every version of every key, which Pebble's files may split or compress, and the store's other files.
func readStore(t *testing.T, n local.Node) (content []byte) {
	options := pebblekv.LogOptions()
	if n.ID.Role() == ledger.RoleExecutor {
		options = pebblekv.RecordOptions()
	}
	store, err := pebblekv.Open(n.GetDataDirectory(), options)
	require.NoError(t, err)
	require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
		content = append(append(content, entry.Key...), entry.Value...)
		return true
	}))
	for _, name := range require.Value(store.GetFiles().List("")) {
		file := require.Value(store.GetFiles().Open(name))
		data := make([]byte, file.GetSize())
		require.NoError(t, errors.Join(file.ReadAt(data, 0), file.Close()))
		content = append(content, data...)
	}
	require.NoError(t, store.Close())
	return content
}

// listMessages decodes the recorded messages, except one that the end of the process cut short.
func (e evidence) listMessages() (messages []*wire.Message) {
	for rest := e[sourceMessages]; ; {
		encoded, length := protowire.ConsumeBytes(rest)
		message := &wire.Message{}
		if length < 0 || message.UnmarshalVTUnsafe(encoded) != nil {
			return messages
		}
		messages, rest = append(messages, message), rest[length:]
	}
}

// newDecryptor pools the keys that nodes have for the collections of directory.
func newDecryptor(directory *ledger.Directory, nodes []local.Node) *keyringtest.Decryptor {
	var configs []*wire.NodeConfig
	for _, n := range nodes {
		configs = append(configs, require.Value(config.ReadNodeConfig(n.GetConfigPath())))
	}
	return require.Value(keyringtest.NewDecryptor(directory, configs...))
}

// decryptTransactions returns the delivered transactions that decryptor opens, which need not reach the node's store.
func (e evidence) decryptTransactions(directory *ledger.Directory, decryptor *keyringtest.Decryptor) (content []byte) {
	for _, each := range e.listSubmissions(directory) {
		if opened := decryptor.Open(each); opened != nil {
			for _, transaction := range opened.Transactions {
				content = append(content, transaction.Encoded...)
			}
		}
	}
	return content
}

// listEnteringBatches returns the batches that message carries into the firewall.
func listEnteringBatches(message *wire.Message) [][]byte {
	delivery := message.GetDelivery()
	batches := slices.Concat(delivery.GetShardBatches(), delivery.GetCrossBatches(), [][]byte{message.GetStreamedBatch().GetBatch()})
	return slices.DeleteFunc(batches, func(batch []byte) bool { return len(batch) == 0 })
}

// listSubmissions returns the distinct submissions that the node has seen enter the firewall.
func (e evidence) listSubmissions(directory *ledger.Directory) map[ledger.SubmissionID]*ledger.Submission {
	submissions := map[ledger.SubmissionID]*ledger.Submission{}
	for _, message := range e.listMessages() {
		for _, encoded := range listEnteringBatches(message) {
			batch := require.Value(directory.ParseBatch(directory.FindCollection(ledger.CollectionID(message.Collection)), encoded))
			for _, each := range batch.Submissions {
				submissions[ledger.ComputeSubmissionID(each.Encoded)] = each
			}
		}
	}
	return submissions
}

// listCiphertexts returns a sample of each request and each reply of a collection that passed between the node and a client.
func (e evidence) listCiphertexts(t *testing.T, id ledger.CollectionID) (requests, replies [][]byte) {
	for _, message := range e.listMessages() {
		if message.Collection != uint64(id) {
			continue
		}
		if encoded := message.GetSubmission(); encoded != nil {
			var request wire.Submission
			require.NoError(t, request.UnmarshalVT(encoded))
			requests = appendSample(requests, request.Ciphertext)
		}
		for _, answer := range submission.ListAnswers(message) {
			for _, encoded := range answer.Replies {
				var reply wire.Reply
				require.NoError(t, reply.UnmarshalVT(encoded))
				replies = appendSample(replies, reply.Ciphertext)
			}
		}
	}
	return requests, replies
}

// appendSample skips the empty ciphertext of a request for the current key, and of its reply.
func appendSample(samples [][]byte, ciphertext []byte) [][]byte {
	if len(ciphertext) == 0 {
		return samples
	}
	return append(samples, ciphertext[len(ciphertext)-ciphertextSampleBytes:])
}

// findSources returns the sources that contain any of patterns.
func (e evidence) findSources(patterns [][]byte) (sources []string) {
	for source, content := range e {
		if slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(content, pattern) }) {
			sources = append(sources, source)
		}
	}
	slices.Sort(sources)
	return sources
}

// listEncodings returns data as it is, in hexadecimal, as Go prints a slice, and in base 64 at each alignment.
func listEncodings(data []byte) [][]byte {
	encodings := [][]byte{data, hex.AppendEncode(nil, data), bytes.Trim(fmt.Append(nil, data), "[]")}
	for offset := range 3 {
		encodings = append(encodings, base64.StdEncoding.AppendEncode(nil, data[offset:offset+(len(data)-offset)/3*3]))
	}
	return encodings
}

func listIDEncodings(id ledger.CollectionID) [][]byte {
	value := uint64(id)
	return slices.Concat(
		listEncodings(binary.BigEndian.AppendUint64(nil, value)), listEncodings(binary.LittleEndian.AppendUint64(nil, value)),
		[][]byte{binary.AppendUvarint(nil, value), fmt.Append(nil, value)})
}
