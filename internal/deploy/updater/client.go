package updater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"pinegate.example/cordon/internal/deploy/envelope"
)

// maxAnswerBytes bounds what a faulty node can make an operator host read.
const maxAnswerBytes = 64 << 20

// RefusalError is an answer that a repetition of the request would get too. The node has chosen its text.
type RefusalError struct{ Cause string }

func (e *RefusalError) Error() string { return e.Cause }

// Client sends requests to one node's updater. Any of its errors may have text that the node has chosen.
type Client struct {
	// HTTPClient reaches the node under BaseURL.
	HTTPClient *http.Client
	BaseURL    string
}

// FetchState returns the content of the node's signed state, unverified.
func (c Client) FetchState(ctx context.Context) ([]byte, error) {
	return c.sendRequest(ctx, http.MethodGet, statePath, nil, 0)
}

// FetchKeyBackup returns the content of the node's key backup, which is empty if its machine has no file RecoveryKeyName.
func (c Client) FetchKeyBackup(ctx context.Context) ([]byte, error) {
	return c.sendRequest(ctx, http.MethodGet, keysPath, nil, 0)
}

// FetchProgress returns how far the node has got with sealed.
func (c Client) FetchProgress(ctx context.Context, sealed *envelope.Envelope) (progress Progress, _ error) {
	answer, err := c.sendRequest(ctx, http.MethodGet, updatesPath+formatID(sealed), nil, 0)
	if err == nil {
		err = json.Unmarshal(answer, &progress)
	}
	return progress, err
}

// UploadUpdate sends the files in directory, whose envelope is sealed. The update must be in PhaseNotApplied.
func (c Client) UploadUpdate(ctx context.Context, sealed *envelope.Envelope, directory string) error {
	paths, err := listRecordsFiles(directory)
	if err != nil {
		return &RefusalError{err.Error()}
	}
	id := formatID(sealed)
	for _, path := range append([]string{envelope.FileName}, paths...) {
		if err := c.uploadFile(ctx, updatesPath+id+"/"+path, filepath.Join(directory, path)); err != nil {
			return err
		}
	}
	return nil
}

// listRecordsFiles returns paths relative to directory. It omits the hidden files that some systems add to removable media.
func listRecordsFiles(directory string) (paths []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), envelope.RecordsPrefix) {
			continue
		}
		files, readErr := os.ReadDir(filepath.Join(directory, entry.Name()))
		err = errors.Join(err, readErr)
		for _, file := range files {
			if path := entry.Name() + "/" + file.Name(); recordsPathPattern.MatchString(path) {
				paths = append(paths, path)
			}
		}
	}
	return paths, err
}

func (c Client) uploadFile(ctx context.Context, urlPath, filePath string) error {
	info, statErr := os.Stat(filePath)
	file, err := os.Open(filePath)
	if err := errors.Join(statErr, err); err != nil {
		return &RefusalError{err.Error()}
	}
	defer func() { _ = file.Close() }()
	_, err = c.sendRequest(ctx, http.MethodPut, urlPath, file, info.Size())
	return err
}

// StartApplying makes the updater apply sealed, or continue with it, and wait up to timeout until the node works again.
func (c Client) StartApplying(ctx context.Context, sealed *envelope.Envelope, timeout time.Duration) error {
	_, err := c.sendRequest(ctx, http.MethodPost, fmt.Sprintf("%s%s?timeout=%s", updatesPath, formatID(sealed), timeout), nil, 0)
	return err
}

func (c Client) sendRequest(ctx context.Context, method, path string, body io.Reader, bodyBytes int64) ([]byte, error) {
	timeout := requestTimeout
	if bodyBytes > 0 {
		timeout = computeUploadTimeout(bodyBytes)
	} else {
		body = nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.BaseURL+path, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = bodyBytes
	response, err := c.HTTPClient.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlError.Err // The URL has only the update's ID.
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	switch {
	case err != nil || response.StatusCode == http.StatusOK:
		return answer, err
	case response.StatusCode == http.StatusNotFound:
		return nil, &RefusalError{"its program takes no pushed updates; upgrade it, or use the \"cordon node\" commands on its machine"}
	case response.StatusCode >= http.StatusInternalServerError:
		return nil, errors.New(strings.TrimSpace(string(answer)))
	default:
		return nil, &RefusalError{strings.TrimSpace(string(answer))}
	}
}
