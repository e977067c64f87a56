package main

func init() {
	const answer = "internal/submission/answer.go"
	mutations = append(mutations, []mutation{
		disable("Multiproof: leads to the reply root", answer, "!bytes.Equal(root[:], statement.ReplyRoot)"),
		{"Multiproof: has a reply limit", answer, "len(leaves)+len(receipts.Replies) >", "0 >"},
		{"Multiproof: indexes ascend", "internal/crypto/merkle/multiproof.go", "index <= previous ||", "index < 0 ||"},
	}...)
}
