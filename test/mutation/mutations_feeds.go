package main

func init() {
	mutations = append(mutations, disable("Feeds: a write cannot pass as a feed query", "internal/submission/opened.go", "o.isFeedQuery"))
}
