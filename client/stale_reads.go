package client

import "context"

type staleReadsKey struct{}

// WithStaleReads returns a context whose transactions, queries and deliveries read a dependency at the last position that the
// company has received, even while it is cut off from the dependency's other members. By default, such reads wait from
// format 4 on. They still see the client's earlier receipts and observed positions.
func WithStaleReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, staleReadsKey{}, true)
}

func allowsStaleReads(ctx context.Context) bool { return ctx.Value(staleReadsKey{}) != nil }
