package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"

	"pinegate.example/cordon/internal/contract/script"
)

const (
	approvalPath = collectionPath + "/contracts/{name}/approval"
	// sourceField names the part of a form that has the contract's own file. Each other part is named by the path of a library.
	sourceField = "source"
)

// parseContractSource returns the source that the body of an approval has, either itself or as a form with its libraries.
func (e *exchange) parseContractSource() ([]byte, error) {
	mediaType, parameters, _ := mime.ParseMediaType(e.request.Header.Get("Content-Type")) // Any other type is the source itself.
	if parameters["boundary"] == "" {
		return e.body, nil
	}
	files, reader := map[string][]byte{}, multipart.NewReader(bytes.NewReader(e.body), parameters["boundary"])
	for {
		part, err := reader.NextPart()
		if err == io.EOF { //nolint:errorlint // A truncated form gives a wrapped io.EOF.
			break
		}
		if err == nil && files[part.FormName()] != nil {
			err = fmt.Errorf("the field %q is repeated", part.FormName())
		}
		if err == nil {
			files[part.FormName()], err = io.ReadAll(part)
		}
		if err != nil {
			return nil, newProblem(codeInvalidRequest, "the body is not a valid %s: %v", mediaType, err)
		}
	}
	readField := func(name string) ([]byte, error) {
		if files[name] == nil {
			return nil, errors.New("the form has no field " + name)
		}
		return files[name], nil
	}
	source, err := readField(sourceField)
	if err == nil {
		source, err = script.Bundle(e.request.PathValue("name")+".star", source, readField)
	}
	if err != nil {
		return nil, newProblem(codeInvalidRequest, "%v", err)
	}
	return source, nil
}
