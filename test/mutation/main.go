package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// dependentPackages holds, for a mutated package, the others whose tests reach its checks.
var dependentPackages = map[string][]string{
	"client":                      {"test/contracts"},
	"internal/consensus":          {"internal/orderer", "internal/sim/scenarios"},
	"internal/contract":           {"internal/executor"},
	"internal/deploy/company":     {"test/compatibility"},
	"internal/deploy/local":       {"test/compatibility"},
	"internal/deploy/envelope":    {"internal/deploy/company"},
	"internal/deploy/updater":     {"internal/deploy/company"},
	"internal/deploy/nodestate":   {"internal/deploy/company"},
	"internal/transport":          {"internal/deploy/company"},
	"internal/deploy/provision":   {"internal/filter", "internal/deploy/company"},
	"internal/deploy/update":      {"internal/deploy/company"},
	"internal/executor":           {"internal/sim/scenarios"},
	"internal/executor/apply":     {"internal/executor", "client", "test/compatibility", "test/mirror", "internal/sim/scenarios"},
	"internal/executor/exchange":  {"internal/executor", "internal/sim/scenarios"},
	"internal/executor/plan":      {"internal/executor", "internal/sim/scenarios"},
	"internal/executor/prepare":   {"internal/executor", "internal/sim/scenarios"},
	"internal/executor/release":   {"internal/executor", "client", "test/users", "internal/sim/scenarios"},
	"internal/executor/statesync": {"internal/executor", "internal/sim/scenarios"},
	"internal/storage/files":      {"internal/storage/batchlog"},
	"internal/lanes":              {"internal/orderer/mempool"},
	"internal/orderer":            {"internal/sim/scenarios", "internal/sim"},
	"internal/filter":             {"internal/sim/scenarios"},
	"internal/keyring":            {"internal/deploy/provision", "internal/deploy/company"},
	"internal/storage/records":    {"internal/query", "internal/deploy/company"},
	"internal/ledger":             {"internal/orderer/mempool", "internal/orderer", "internal/deploy/company", "internal/sim/scenarios"},
	"internal/migrate":            {"test/compatibility"},
	"internal/storage/batchlog":   {"internal/storage/votelog"},
	"internal/stream":             {"internal/filter"},
	"internal/supplement":         {"internal/deploy/company"},
	"internal/submission":         {"client", "internal/executor"},
}

func main() {
	pattern := flag.String("run", "", "apply only the mutations whose check or file matches this regular expression")
	jobCount := flag.Int("jobs", 2, "number of mutations to test at a time")
	packageList := flag.String("packages", "", "comma-separated packages to test, such as internal/sim (default: those nearest to the mutation)")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutations(ctx, *pattern, max(*jobCount, 1), *packageList)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func listPackages(m mutation, packageList string) []string {
	if packageList != "" {
		return strings.Split(packageList, ",")
	}
	if directory := path.Dir(m.path); path.Dir(directory) == "internal/orderer" {
		return append([]string{directory, "internal/orderer"}, dependentPackages["internal/orderer"]...)
	}
	return append([]string{path.Dir(m.path)}, dependentPackages[path.Dir(m.path)]...)
}

func runMutations(ctx context.Context, pattern string, jobCount int, packageList string) error {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("flag -run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(mutations), func(m mutation) bool {
		return !selector.MatchString(m.check) && !selector.MatchString(m.path)
	})
	if len(selected) == 0 {
		return fmt.Errorf("no mutation matches %q", pattern)
	}
	fmt.Println("| Check | Mutation | Caught by |\n|---|---|---|")
	return runInParallel(selected, jobCount, func(m mutation) error {
		failed, err := m.findCatchingTests(ctx, listPackages(m, packageList))
		if err != nil {
			fmt.Printf("| %s | %s | None |\n", m.check, m.describe())
			return fmt.Errorf("%s: %w", m.check, err)
		}
		fmt.Printf("| %s | %s | `%s` |\n", m.check, m.describe(), strings.Join(failed[:min(len(failed), 3)], "`, `"))
		return nil
	})
}

func (m mutation) describe() string {
	change := fmt.Sprintf("`%s` becomes `%s`", m.original, m.replacement)
	if m == disable(m.check, m.path, m.original) {
		change = fmt.Sprintf("`%s` is false", m.original)
	}
	return "`" + strings.TrimPrefix(m.path, "internal/") + "`: " + strings.ReplaceAll(strings.Join(strings.Fields(change), " "), "|", `\|`)
}

func runInParallel[T any](items []T, jobCount int, run func(T) error) error {
	causes := make([]error, len(items))
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range jobCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= int64(len(items)); count = startedCount.Add(1) {
				causes[count-1] = run(items[count-1])
			}
		})
	}
	workers.Wait()
	return errors.Join(causes...)
}
