package main

func init() {
	mutations = append(mutations, []mutation{
		disable("Input: invalid encoding", "internal/importer/text.go", `r.sourceEncoding != "" && bytes.Contains(row, replacementCharacter)`),
		disable("Input: ambiguous header", "internal/importer/csv.go", "r.resemblesHeader(cells, cellCount, !r.hasRecord)"),
		disable("Input: record above the header", "internal/importer/csv.go", "fitsHeader && r.HeaderLine == 0"),
		disable("Input: unreached position", "internal/contract/execute.go", "e.namesUnreachedPosition(kind.Require)"),
		disable("Input: scan bound outside the prefix", "client/query.go", `bound != "" && !strings.HasPrefix(bound, prefix)`),
		{"Input: misspelled declaration", "client/approval.go", "err = program.CheckDeclarations(); err == nil", "err == nil"},
		disable("Input: footer", "internal/importer/csv_footer.go", "d.rowCount > 0"),
		disable("Input: null field", "internal/strictjson/decode.go", "!isRaw && decoder.PeekKind() == 'n'"),
		disable("Input: repeated flag", "cmd/cordon/strict_flags.go", "!isList && v.flag.Changed"),
		disable("Input: mixed encodings", "internal/importer/text.go", "len(r.misreadMark) > 0 && bytes.HasPrefix(row, r.misreadMark)"),
		disable("Input: JSON lines over HTTP/1.0", "internal/gateway/lines.go", "!e.request.ProtoAtLeast(1, 1)"),
		{"Input: headroom for incomplete bodies", "internal/gateway/body.go", "2 * clientjson.", "0 * clientjson."},
	}...)
}
