package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// Pattern is the request that NewHandler serves. Its answer is a wire.Blocks, whose last
// element may have only the orderer's highest notarization.
const Pattern = "GET /log/{collection}/{height}"

const (
	// pageBlockCount is the size of every page but the last of an epoch, whose closing blocks may exceed it.
	pageBlockCount = 512
	maxPageBytes   = 64 << 20
	pageTimeout    = 10 * time.Second
)

// NewHandler serves the headers and certificates in an orderer's store.
func NewHandler(store kv.Store, directory *ledger.Directory) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		collection := directory.FindCollection(directory.ComputeCollectionID(request.PathValue("collection")))
		height, err := strconv.ParseUint(request.PathValue("height"), 10, 64)
		if collection == nil || err != nil {
			http.Error(writer, "unknown collection or invalid height", http.StatusNotFound)
			return
		}
		page, err := orderer.ReadCertifiedHeaders(store, directory.Parameters, collection, height, pageBlockCount)
		notarization, notarizationErr := orderer.ReadNotarization(store, directory, collection)
		if err = cmp.Or(err, notarizationErr); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		if notarization != nil && len(page.Blocks) < pageBlockCount {
			page.Blocks = append(page.Blocks, &wire.Block{Certificate: notarization})
		}
		writer.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = writer.Write(wire.Encode(page)) //nolint:gosec // It is not HTML.
	})
}

// FetchPage is the client of NewHandler, at the orderer that client reaches under baseURL.
func FetchPage(ctx context.Context, client *http.Client, baseURL, collection string, firstHeight uint64) ([]*wire.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/log/%s/%d", baseURL, url.PathEscape(collection), firstHeight), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxPageBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d: %.200q", response.StatusCode, bytes.TrimSpace(body))
	}
	page := &wire.Blocks{}
	if wire.ExceedsFieldLimit(page, body, maxPageBytes/64) || page.UnmarshalVTUnsafe(body) != nil || len(page.Blocks) > pageBlockCount+maxUnfinalizedCount {
		return nil, fmt.Errorf("the answer is not a page of at most %d blocks", pageBlockCount+maxUnfinalizedCount)
	}
	return page.Blocks, nil
}
