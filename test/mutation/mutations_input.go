package main

func init() {
	mutations = append(mutations, []mutation{
		disable("Input: invalid encoding", "internal/importer/text.go", `r.sourceEncoding != "" && bytes.Contains(row, replacementCharacter)`),
		disable("Input: ambiguous header", "internal/importer/csv.go", "f.resemblesHeader(cells, line, isHeaderLikely)"),
		disable("Input: record above the header", "internal/importer/csv_header.go", "line > 0"),
		disable("Input: mixed encodings", "internal/importer/text.go", "len(r.misreadMark) > 0 && bytes.HasPrefix(row, r.misreadMark)"),
		disable("Input: JSON lines over HTTP/1.0", "internal/gateway/lines.go", "!e.request.ProtoAtLeast(1, 1)"),
		{"Input: headroom for incomplete bodies", "internal/gateway/body.go", "2 * clientjson.", "0 * clientjson."},
	}...)
}
